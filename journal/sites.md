# Sites

An intact group saves without a quorum, but placement spread each group over the brigade, so posts that were cut off together
could save almost nothing. `site` is therefore mainly a placement rule, and changes neither the commit rule nor a fence.

## Decisions

- **A site outranks `failure_domain`, delay and preferences,** but not health or a radio's capacity. A radio's relay is in its site too.
- **A site with two usable posts has groups of two.** A third member outside would stop every commit during an outage. Radios are no
  second standbys. The last post of a site takes standbys outside, because it could save nothing otherwise.
- **A post that is catching up counts as outside,** so that a stalled shard does not wait for it.
- **Any other group's first standby is outside its owner's site,** so the loss of one site leaves a member.
- Without sites, all candidates meet the new constraint equally, and an empty `site` is not encoded.

## What placement alone did not give

`SiteTest` found these. All three fixes apply only between posts of one site.

| Defect | Cause | Fix |
| --- | --- | --- |
| A site of one satellite post and radios stopped for the whole outage. | The satellite post lost most paths and announced an impairment. Its radios still saw a quorum in old beacons and replaced it, which nothing undoes without a quorum. | An impairment counts once a post outside the site has been heard since, or after 6 s. |
| One shard that saved still reported a growing lag. | Probably a planned move away from the impaired standby, which no quorum decided. | Planned moves wait for the same evidence. |
| Every home shard's `lag_ms` grew with the outage, to 627 s. | A standby without a quorum never advanced its as-of time. | A group inside the site needs only its members' confirmations. |

The last rule cannot see a `force-recover` elsewhere, as the guarantees state for any cut-off group. The post's state stays `cut_off`,
and its overall lag is that of the shards outside.

## A backup bearer in each group

The last standby supplies the bearer, within its limit on the share of reports. The rule applies only if the radios and the backup bearers are a quorum: a single equipped
geostationary post would otherwise join two thirds of the groups, and delay them for nothing. [The failure of every satellite](bug-slow-bearer-failover.md) has its effect.

## Not tested

No site has run under load. `SiteSimulation` has since added [random faults](bug-site-ends-its-epochs.md). One manual run on five real posts cut off a site of two for 12 s: it saved
its home tracks with a lag of at most 289 ms, the majority refused them, and it showed one of them after the outage.
One read at the other post of the site, just after a refused pool report, showed no local contact. That can be the delay of the exchange, and
was not checked again.
