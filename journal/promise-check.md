# Independent check of the promises

A model-written client and checker, made by models that wrote none of the product and did not reuse the lab's checker. It is
Python (standard library) and one small C library, kept outside the repository except for the patch below, and uses only the HTTP API, the TAK port and
the commands. The promises came from the mission, the interface and `docs/`.

## Version 0.4.0, the release

A model that wrote none of the product read the changes as they arrived, and ran the checks below. The promises are those of the next three sections. The record now
includes two WebSocket clients and each post's history. A cluster and its recorder had three to six cores, on a machine with a load average of 20 to 130, so the times
include waits for a processor.

### Findings

| | Finding | State |
| --- | --- | --- |
| 41 | **A saved emergency disappeared for a whole outage,** if its alias got it during a merge and the primary's group was then cut off: 15 of 120. A radio lacked one for 4.2 s during a takeover. | Fixed in `af5750e0`; 0 of 120 |
| 42 | **A federate shows a cancelled emergency,** if an alias had two and its sensor cancelled them outside the exported area. | Partly fixed in `82326ab4`. It still appears in 2 of the 16 cases of `federation/cancelled_alert_returns.py`, but ends after 5.5 s. Before, it was still shown after 24 s. |
| 43 | A post showed a merged alias for 2.4 s while it stated a lag of 0.85 s. | Stated as a limit in `7a74d456` |

Records found all three. The checker reported 43, and its trace led to 41. The history of one of 1,310 federated tracks led to 42.

### Records

| Build | Faults | Reports | Decisions | Missed |
| --- | --- | --- | --- | --- |
| `53e31307` | Three double losses, three jams, two owners cut from their standbys, a partition, a fall to a radio's rate, a group's restart, a torn log, overlapping faults | 82,478 | 5,047 | 0.8% of updates were late at fast posts, by up to 7.2 s, mostly at the ends of cut paths. |
| `2a54c43d` | Second losses during the restoration of a third member, kills on return, pauses, overlapping faults | 100,639 | 6,405 | Finding 43; 38 updates were late at fast posts and 121 at radios. |
| `85042d44`, then `48792d48` | The documented upgrade under load, which stops all posts; then a double loss | 25,731 | 1,544 | 59 requests got no timely result while seven posts started; 1.6% of updates were late at radios. |
| `edf2f6ef` | Four double losses, two jams, an owner cut from its standbys, a partition, a torn log, overlapping faults, a kill of all posts | 75,399 | 4,721 | 0.26% of updates took up to 3.9 s at fast posts, and none over 2 s at radios. Results took up to 5.8 s while seven posts started. A jammed post said `cut_off` twice. |
| `82326ab4` | Two double losses, one with wipes; a jam | 26,296 | 1,488 | 25 updates took up to 2.2 s at a fast post during the jam. |

No record has a lost, reordered or twice-valued update. At `edf2f6ef`, every takeover took at most 3.9 s, and every post converged within 20 s. In the upgrade, the checker
also reports 180 saves by a stopped owner. All are within 1.6 s of the time at which the recorder started the command that stops the posts.

| Other check | Build | Result |
| --- | --- | --- |
| A triangle under load, with separations, lost gateways, a changed filter and a revocation | `48792d48` | One of 1,310 compared tracks differed (finding 42). None of 160 dropped tracks returned, and nothing forbidden crossed. |
| The same for 60 s, without a revocation; 23 directed cases of two clusters | `82326ab4` | None of 1,152 compared tracks differed, and all cases pass. |
| 23 directed cases of two clusters; 150 chains of merges with random alerts | `48792d48` | All pass. |
| Directed cases of a triangle, of separations, and of merges at a cut-off post | `3d27b36f` | All pass. |
| The same 2,658 random requests to this build and to `aa692d20` | `dd8ee9fb` | Equal, except for three families that met a 503 and were not compared |
| [Power loss on real machines](power-loss.md) | `3d27b36f` | Nothing lost |
| `./trackpicture demo` in a fresh clone | `b3491fec` | It serves the console and about 2,000 tracks. |
| `scenarios/smoke.toml` from the unpacked archive, outside the checkout | `48792d48` | No violation |

### Previews

Five posts with 150 ms to the core served one radio of 128 kbit/s. A controller held the load at which the relay sends previews. Once they flowed, an owner reached only the relay for
0.5 to 1.1 s. Then the owner, a standby or the relay was killed or paused, or the radio was cut off, or the path returned.

On four builds from `aa692d20` to `edf2f6ef`, 41 such faults met 8,789 frames with previews, and the radio discarded a shard 218 times. **None of the 297,994 states that it showed was unsaved or had
another value elsewhere.** As a control, a relay that never discards gave 293 versions with two values in 75 s. The radio was up to 8.1 s late after a fault.

Earlier attempts probably failed because their links of 270 ms put the lead above its limit of 450 ms. At 64 kbit/s, the radio fell behind before it became busy.

### Twenty of 24 posts cut off

The layout is that of [the earlier run](#twenty-of-24-posts-cut-off-1), for 10 minutes at `48792d48` on six cores. Each post also had a TAK client that sent its position and raised 911 alerts.

| | Result |
| --- | --- |
| Submit to shown at the own post, on a stream and a TAK client | At most 1.9 s in the first 10 s, and then 0.7 s |
| At another post of the group | Median 0.45 s. **91 of the first second's positions took up to 2.5 s,** and one of the last second 2.8 s. |
| Emergencies | At most 0.2 s at the own post, and 1.2 s in the group |
| A TAK client of a post that has just restarted | Up to 7.4 s, within the documented 15 s |
| Refused reports, and how many of them were applied | 73,394, none |
| Outbox entries of all posts, two of which were killed | Saved |
| Every post has converged, and every track has a new position | 20.4 s |

The slowest result took 5.3 s. TAK markers stepped back 72 times. The six that were examined did so 15 s after the return, because their last report had been refused and its contact became detached.

### Reproduction scripts

All 144 cases ran, and 141 pass: 44 at `b3491fec`, 96 at `48792d48`, and K48 at `edf2f6ef`. Three still miss the 2 s, on three or four cores of their own, and each is a known issue:
K59 (2.8 s), K62 (5.5 s) and K66 (3.5 s). The earlier figures were 2.4, 4.3 and 3.9 s.

Six cases passed only at their second attempt. In the first, five or six cases shared six or eight cores. Five then failed in their set-up, by a 503, an `unknown` result or a timeout. K48 stalled for 9.3 s, with
a recorder that was up to 1.2 s late, and for 4.7 s on four cores of its own. No adaptation is new. The 96 cases limited the posts to the first compiler, as did all records but the table's last two.

Not checked: federation over delayed links, real TAK devices, and the record at a brigade's load.

## Version 0.4.0, after the rewrites for speed and size

A model that wrote none of the product read the code of merges and federation, tried the likeliest cases on real processes, and read the rewrites as they
arrived. The promises are those of the next two sections. A cluster and its recorder had three cores, on a machine with a load average of 20 to 140, so
the times below include waits for a processor.

### Findings

| | Finding | Fixed in |
| --- | --- | --- |
| 27 | **A TAK marker that was dragged 33 km never moved at the federate.** After a confirmed relocation, a later amendment was refused there too. | `2e644f7c` |
| 28 | A reused id inherited the federate's amendment `hostile`. | `2e644f7c` |
| 29 | Two exported ids that convert to one got invented positions and times. | `2e644f7c` |
| 30 | An import that was an alias kept a value that its source had retracted during an outage. | `2e644f7c` |
| 31 | A merge at the exporter removed the importer's amendment in both clusters. | `2e644f7c` |
| 32 | **An amendment or a drop just after a separation changed the former primary,** 5 times in 12. | `bc62da22` |
| 33 | With `--id-prefix icao:`, an automatic merge removed an aircraft and its emergency from the federate. | `bc62da22` |
| 34 | A third cluster never got the amendments of an import whose origin it federated with later. | `bc62da22` |
| 35 | The documented renaming of a cluster failed. | `bc62da22`, in the manual |
| 36 | An unsaved emergency of an alias stayed on the primary after a separation and its cancellation. | `bc62da22` |
| 37 | **An own emergency did not reach a third cluster while a federate moved its track.** | `c6b6998d` |
| 38 | After the fix of 31, neither a clearing nor a revocation ended the inherited amendment. | `c6b6998d` |
| 39 | After a separation, the federate kept the primary at the alias's position, and without its stale mark. | `cb7b793e` |
| 40 | After posts were upgraded one at a time, which is not the documented way from 0.3.0, a shard stayed stopped with both disks running. | [Probably](bug-two-recoveries-block-each-other.md) `6ced22ab` |

Reading suggested 27 to 38, and records found 39 and 40. Findings 27 to 39 each have a script that failed before the fix and passed after it. Finding 40 showed once.

### Records

The main record has five fast posts with backup radios, and two radios. It now includes the outbox, and merges and separations of three sensors' ids.

| Build | Faults | Reports | Decisions | Missed |
| --- | --- | --- | --- | --- |
| `5296f289` | Three double losses, one with wipes; a jam | 37,822 | 4,302 | 0.4% of updates were late at fast posts, and 1.4% at radios, by up to 4.0 s. |
| `d71227cb` | Two double losses, two jams, a partition, a restart of all posts, a torn log, overlapping faults | 69,581 | 8,742 | One takeover took 5.2 s. Results took up to 7.8 s while seven posts started. |
| `788361de` | Three double losses, two jams, a partition, an owner cut from its standbys, a torn log, overlapping faults | 63,582 | 7,339 | 12 updates were late at fast posts, by up to 3.0 s, and 1.0% at radios, by up to 5.5 s. A starting post answered 503 to 21 requests. |
| `85042d44`, then `4333d17b` | The documented upgrade under load | 17,585 | 2,042 | Results took up to 7.4 s while seven posts started. |

No record has a lost, reordered or twice-valued update. At `788361de`, every takeover took at most 4.4 s, and every post converged within 11 s.

| Other check | Build | Result |
| --- | --- | --- |
| A triangle under load, with separations, lost gateways, a changed filter and a revocation | `5296f289`, `4333d17b` | Of 2,364 compared tracks, four differed (finding 39). None of 251 dropped tracks returned, and nothing forbidden crossed. |
| 23 directed cases of two clusters | `a75084ef` | All pass. |
| Directed cases of a triangle, and of merges at a cut-off post | `1da30ebe` | All pass. |
| The same 2,667 random requests to this build and to `cb0d79a3` | `4333d17b` | Results and tracks are equal, also at a radio and after a kill of all posts. |

### Reproduction scripts

All 144 cases ran, and 141 pass: 55 at `186b3990`, 77 at `df42ea95`, and nine later, of which four after an adaptation. Three still miss the 2 s at `a75084ef`, and each
is a known issue: K59 (a relay is killed, 2.4 s), K62 (a link falls to a radio's rate, 4.3 s) and K66 (a cut path, 3.9 s, against 3.1 s before the rewrites). A first run of K66
cut a geostationary owner from both standbys by mistake. That delayed updates by up to 6.8 s, and stalled shards for up to 6.2 s.

[`experiments/promise-check.patch`](../experiments/promise-check.patch) has every adaptation and every new script. Apply it with `patch -p1` to a copy of the
directory with `cases.txt`. Then run `run`, `record/campaigns.py` with `record/checker.py`, or a script of `federation/`, as root from a checkout.
The adaptations are those of the next two sections, and these:

| Case | Adaptation |
| --- | --- |
| K3 | It runs `admin restore` if two old disks of three wait for it. |
| N13 | The vessel that must expire states `valid_s`. |
| N19 | The TAK client reads past the offer of a protocol. |
| N28 | A 503 within the 5 s passes if it says that the body could not be parsed in time. |
| N43 | A refusal that names gzip passes too. |
| The checker | It infers the tombstone of an alias that a primary lists. Across an upgrade, it ignores the fields that 0.3.0 lacks. |

To save processor time, most runs limited the posts to the first compiler and shared their classes. The records of `5296f289` and `788361de` used the product's JVM options.

### Review of changes

The changed assertions up to `8ff76286` were read, and so were most changes of votes, seals, syncs, commits and previews. None weakens a fence, a quorum or a sync. The codec's
model, placement and most of the link layer were tested but not read.

| Change | Judgement |
| --- | --- |
| `ResultLimitTest` replaced an expected failure with a test at 20 instead of 6,000 reports/s. | Eased. The original was restored, with its known issue. |
| `PreviewTest` waits up to 30 s for a radio's backlog before it measures the lag. | Eased; its checks of safety are unchanged. |
| `RestartWithoutPartnerTest` no longer expects a resumption from one disk of 0.2.0. | The old assertion contradicted a test of safety. |
| `DegradedLinksTest` and `DegradedOwnerTest` expect a slow post to give up its home shards. | They follow a changed rule, and keep their bounds. |
| `DegradedLinksTest` lists the grants that must stay a second later, and `HazardousExecutionsTest` has a new schedule. | As strict |
| `SuspendedPostTest` allows 250 ms for the error of cluster time. | That is the invariant's tolerance. |

Not checked: a power loss that drops unsynced writes, WebSocket clients in the record, federation over delayed links, and previews under faults on real processes. In three
attempts, the small cluster's radio was either not busy or too far behind, and got at most six previews.

## Version 0.4.0

A model that wrote none of the product tested each change on real processes, from the manual. The posts had four cores, or shared up to 24 with
other work, on a machine with a load average of 30 to 130. The scripts are kept outside the repository. The next section lists the promises of
one cluster, and these were added:

| Promise | Check | Result |
| --- | --- | --- |
| An upgrade loses nothing, and `finalize-upgrade` needs every post or `--without`. | Seven loaded posts: a step back, two excluded posts, one that missed the command, and the old build afterwards | Holds |
| A restore keeps all that a surviving disk holds. | Four rounds of three wiped disks of five, with up to five kills during the command | Holds |
| A cut-off site saves its home tracks, and shows its other reports. | Two satellite posts and a radio, of seven | Holds, within 0.9 s after the first report (2.2 s) |
| A reused ASTERIX number inherits nothing. | Hand-made records, and a restart of the feed | Findings 11 to 14 |
| A protobuf client gets every alert. | 13 unusual details | Holds |
| The console marks what is unsaved or past, and shows text as text. | One session in Chromium with an outage, the outbox, a playback and a restore | Finding 15 |
| A cut-off group shows its own reports within 2 s. | [20 of 24 posts cut off](#twenty-of-24-posts-cut-off) | Finding 18 |
| A merge loses nothing, and a separation undoes it. | 21 directed cases; random decisions in 60 families of four ids, also with double kills | Findings 19 to 23 |
| Only permitted tracks cross to a federate, and all that is stated about them does. | A triangle: filters, markings, retractions, quotas, an outage, a restore, a revocation, and kills of gateways (0.8 to 1.3 s) | Findings 24 to 26 |

### Record

| Build | Faults | Reports | Decisions | Missed |
| --- | --- | --- | --- | --- |
| `a0f7df04` | One jam, two jams, a jam with a kill, and two wipes | 72,137 | 5,250 | Five updates took up to 2.07 s, and a jammed post said `cut_off` for a moment. |
| `fb907122` | Two power losses, two torn logs, a corrupt checkpoint, an old disk, a group's restart, and two restarts | 111,356 | 7,839 | 17 results took up to 5.8 s while seven posts started on four cores; 51 updates were late at radios. |
| `ccb2a09e` | Four double losses, a kill on return, cut and one-way paths, a link that falls to a radio's rate, and overlapping faults | 116,261 | 6,959 | 0.4% of updates were late at fast posts and 0.7% at radios, by up to 3.5 s, mostly after the fall. |
| `c76952bc` | Three double losses, a jam, a jam with a kill, a power loss, and a torn log | 108,357 | 7,879 | 33 updates took up to 2.15 s, and a post said `cut_off` for a moment. |
| `aaa22a83` | Three double losses, a link that falls to a radio's rate, and a partition | 58,337 | 3,939 | 14 updates were late at fast posts, by up to 2.2 s, and 1.4% at radios, by up to 3.8 s. |

No record has a lost, reordered or twice-valued update. In the last three, every takeover after a double loss took at most 3.8 s. The record has no merges
and no federates, which the directed checks above cover.

The simulator passed 1,000 new seeds from 7100001 at `b0f737aa`. At `91bf836d` it passed 600 from 7200001, and 150 each with `--liveness` and `--federation`. At `c76952bc` it passed 300 from 7300001.

### Twenty of 24 posts cut off

Eight posts were alone, twelve in three groups of four, and the last four had no quorum either. There were 18 geostationary posts and six radios. Each post
sent 11 positions every 2 s and an emergency every 30 s, and had one stream and one TAK client. Two cut-off posts were killed halfway.

| | `7ffb7120`, 10 minutes | `c41a8a38`, 160 s |
| --- | --- | --- |
| Submit to shown, at a post alone | At most 0.12 s | At most 0.13 s |
| In a group | Median 0.74 s, and 5% over 2 s | Median 0.57 s, at most 1.8 s |
| In the first 10 s, alone and in a group | Up to 4.5 and 4.9 s | Up to 1.0 and 3.1 s |
| Refused reports, and how many of them were applied | 79,795, none | 21,361, none |
| Outbox entries after the kills | Saved | Saved |
| Every post has converged, and every track has a new position | 16.5 s | 15.5 s |

**Reports of the first seconds still miss the 2 s in a group,** because a post shares its contacts only once it has noticed that it has no quorum.
A restarted post needs `allow_stale=true` for a stream, which the console sets. In each run, two or three TAK markers stepped back by one report
after the end of the load: their last report had been refused, and its contact became detached.

### Findings

| | Finding | State |
| --- | --- | --- |
| 11 | After a feed's restart, a reused track number inherited the amendment `hostile`, even 220 km away. | Fixed |
| 12 | So did one whose first record had no position. | Fixed |
| 13 | Two aircraft with a duplicate address stayed one track. | Fixed |
| 14 | A number that gained its address left its amendment on a stale track. | Fixed |
| 15 | After an outage, the banner of an unsaved emergency gave the track's old position. | Fixed |
| 16 | In a lab with `--post-build`, the administrator's directory had addresses of the emulated network, so a command left the machine. | Fixed |
| 17 | After the fix of handovers, a single report of a second source was never shown. | Fixed |
| 18 | A cut-off post showed a report only once its result had arrived. | Fixed, except as stated above |
| 19 | **A separation lost an alias's emergency** if the primary had a later one of the same kind. | Fixed |
| 20 | After a separation, the primary stayed at the alias's position. | Fixed |
| 21 | A separation restored an amendment that an operator had cleared. | Fixed |
| 22 | A merge with an exercise turned a real track into an exercise. | Fixed: it is refused |
| 23 | After a repeated merge, the alias left a stream up to 1.8 s before its primary listed it. | Fixed for two ids. In chains, `merged_ids` still lagged by up to 0.64 s, 12 times in 163 merges, which is a stated [limit](merged-ids.md). No emergency was hidden. |
| 24 | **A merged track vanished at every federate, with its emergency.** | Fixed |
| 25 | A local sensor stepped an imported track back by its bias. | Fixed |
| 26 | A federate's exercise turns a local emergency into an exercise. | [Fixed](bug-federate-exercise-hides-emergency.md) |

Reading the code suggested 11 to 13, 17, 20, 24 and 26. Random histories found 19 and 23. Finding 24 needs two features that had each passed their own tests.
A federate's stale mark also marks a local source's earlier position, as that of any other source does.

### Reproduction scripts

All 144 cases ran at `7ffb7120`, and 141 pass after these adaptations and those of the next section. Five of them had to be repeated at a later commit: four after
their adaptation, and N64 because the machine was overloaded. Three still miss the 2 s, also
on four cores of their own at `a0f7df04`: K59 (a relay is killed, 2.4 s), K62 (a link falls to a radio's rate, 5.2 s) and K66 (a cut path, 3.1 s). Each is a known issue.
At `c76952bc` there was time only for the first 46 cases, which passed.

| Case | Adaptation |
| --- | --- |
| K12, K31, K35, N16, N46, N47 | They choose posts by the whole group, and those that lose a group have seven posts. K12 accepts an older position that is `unconfirmed`. |
| K15 | The client repeats a request that is refused as `ambiguous_order`. |
| K22 | A second open connection is a second source, and the UDP feed has `source = "host"`. |
| K32 | The read after a crash sets `allow_stale=true`. |
| N34 | A report of a second source can be `superseded`. |
| N43 | A trace file passes if its refusal names the cause. |
| N50 | It follows the present runbook, with `--undo-force-roster`. |
| F2 | It requires the team and the role, and [not the endpoint](tak-protobuf.md). |

### Review of changed tests

Every change to a test, a checker, a scenario or the model from `7ffb7120` to `5242db16` was read.

| Change | Judgement |
| --- | --- |
| `ResultLimitTest.busyShardRefusesNoReportWhileItsStandbyIsReplaced` became a passing test by exempting some shards, and later exempted more. | Eased. Its original assertion was restored as an expected failure, with its known issue. |
| In four tests, a second source now states its course. | The assertions are unchanged. The cost that this hid is finding 17. |
| `OnlyAcceptedRequestsApplied` accepts a position that a tombstone kept, and `SingleValuePerVersion` a name that a federate outranks. | Both follow new rules. |
| `TrackChecker` accepts the steps of a merge, and a report that yields to another source. | They apply only to runs with merges or several sensors. |
| `StandbyLagTest` asks for pairs, which its radios used to imply. `HeapSizerTest` follows a new rule. | No bound changed. |
| The new `NearPostsTest` changed its load from 4,000 reports/s on 1,500 kbit/s to 3,000 on 1,200, with two radios. | About as hard |
| `HazardousExecutionsTest.voteOfWipedVoterDoesNotDecideSecondGrant` has a new schedule, and `FederateSourceTest` a new time of handover. | The first keeps its assertions, and the second follows a changed rule. |
| Five tests hold groups of three to the bounds of pairs again. | Stricter |

Not checked: brigade load, a power loss that drops unsynced writes, WebSocket clients in the record, federation over delayed links, and real TAK devices.

## Version 0.4.0, before merges and federation

A model that wrote none of the product tested each large change on real processes, on six cores of a machine with a load average of 30
to 70. Its scripts are kept outside the repository. Times below therefore include waits for a processor.

### Promises

| Promise | Check |
| --- | --- |
| A saved update survives any two losses, and has one value everywhere. Versions rise, without unmarked gaps. | Record |
| An epoch has one owner, a deposed owner saves nothing, and a refused request is never applied. | Record |
| A result comes within 5 s, a shard resumes within 5 s, an update is shown within 2 s, and a post converges within 60 s. | Record |
| Lag, age and a cut-off state are stated truly. | Record |
| A repeated decision changes nothing, and the later decision wins. | Record; a client with a fast clock |
| No order of arrival, takeover or restart changes a track's values or alerts. | 260 random histories of three sources, each sent in five orders |
| No emergency is lost. | Those histories; an alert at a jammed post; distress signals |
| An invalid optional value costs no position. Markings reach every client, and an addressed event reaches none. | 28 bad values in live feeds |
| Empty or old disks start no second history, and a restore keeps the newest state and every revocation. | The runbooks for a wiped majority, old backups, `force-roster`, and a restore under load |
| The data of each release opens whole. | Upgrades under load, with a post off and kills during the conversion; 12 kinds of track state, compared and then changed |
| The outbox loses no entry, and a cancelled one is never saved. | 1,000 entries, with kills before and during their submission |
| A cut-off post shows unsaved positions and alerts apart from the picture. | Two posts cut off together, seen through the API, the stream and TAK |
| A jammed post moves to its backup, and no other post moves. | One and all satellites jammed under load |

The *record* holds what all clients sent and received, on seven or nine posts with emulated links. It found no lost, reordered or
twice-valued update.

| Build | Faults | Reports | Decisions | Missed |
| --- | --- | --- | --- | --- |
| `0a96f1ec`, new clock | Isolation, one-way cuts, restart, wipe | 59,212 | 2,736 | Nothing |
| `aaf04a6f`, track facts | Restart, isolation, wipe, pause, two restarts, partition, old disk, power loss | 139,950 | 7,350 | Finding 8 |
| `635360ef`, groups | Two members killed and wiped (three times), isolated, paused or restarted; a whole group restarted | 124,029 | 6,579 | Radios showed 0.1% of updates late, by up to 2.4 s; one said `cut_off` for a moment |
| `f5c55ebf` | Seven double losses, four of them with wipes; a kill on return | 147,261 | 7,388 | Two takeovers took 5.6 and 8.9 s; 0.3% of updates were late at fast posts, and 1.6% at radios |
| `f5c55ebf` | Old disks, overlapping faults, power loss, one-way cuts, partitions, a torn log, pauses | 144,663 | 7,485 | Nothing |

At `635360ef`, every shard saved again within 4.6 s of the later of two losses. The last two runs had a load average of up to 140, so
their misses do not separate the protocol from a lack of processor time. The other checks ran again at `f5c55ebf`, and the track
history was compared with a stream across a kill. A record of 40 s at `af19f67c`, with a load average of 40 to 75, had a double loss that
took 5.8 s. No test shows the misses of 5.6 and 5.8 s.

### Findings

| | Finding | How it was found | State |
| --- | --- | --- | --- |
| 1 | A move replaced an outbox entry, and lost its identity and alert. | Reading | Fixed |
| 2 | A failover took 5.5 s in place of 3 s, and alerts were refused as `overloaded` meanwhile. | Jams | Fewer refusals; the time is a [known issue](bug-slow-bearer-failover.md) |
| 3 | An operator's drop ended an emergency that only a jammed post had seen. | Reading against the design | Fixed |
| 4 | A tombstone forgets the positions that reach it, so an earlier alert revives the track at its own position. | Random histories, 1 in 932 | Fixed |
| 5 | After an upgrade from 0.3.0, a sensor's new label conflicted with its old one. | Upgrade | Fixed |
| 6 | The upgrade forgot the idempotency keys of 0.2.0. | Upgrade | Fixed |
| 7 | A drop that arrived after a later amendment was discarded, so older claims stayed. | Random histories, 5 in 948 | Fixed, and later also where only alerts follow the drop (1 in 2,784) |
| 8 | A stated decision time that a post had lowered made the repetition later, so it reversed another operator's decision. | Record: six repetitions differed by a millisecond or so | Fixed |
| 9 | After a restart, a feed does not end a squawk's alert before its 10 minutes. | Feeds | Documented |
| 10 | After an upgrade from 0.2.0, a late copy of a cancelled alert is raised again without a mark. | Upgrade | Fixed |

Three results follow the design and are worth knowing. Another source's stale mark ends an alert that it never saw. When the leading one of
two radars stops, its tracks wait until the other passes them: 10.5 s for 200 m at 20 m/s. Without a stated course, they stepped back instead, which is [fixed](bug-handover-steps-back.md).

### What was adapted

| Change | Reason |
| --- | --- |
| The checker ignores `shard` in a stream, and the position of a result with `position_applied` false. | It predates both. |
| It infers the tombstone of a saved decision about a dropped track, and of a drop in doubt during a power loss. | No stream sends those versions. |
| A repetition with a stated time may name the current version or be `superseded`. Its `decided_at` must stay. | Such keys are no longer stored. |
| The `lagging` alarm may follow `lag_ms` by 0.3 s. | The first record, before the large changes, had it up to 55 ms late. |
| The recorder kills two members of a group, and takes `resumed_from_disks` as healthy. | New faults and a new alarm |
| The reproduction scripts run `admin bootstrap`, and one states `valid_s`. | Empty disks start nothing; a vessel outlasts a short expiry. |

Of the reproduction scripts that ran, five still report their bug because they expect an earlier rule: `ambiguous_order` at a paused post, an
`unconfirmed` track after `force-recover`, 503 after a crash, a conflict between a sender's connections, and the undo of `force-roster`
without its option.

### Review of changed tests

Every deleted or changed assertion up to `f5c55ebf` was read. Most follow a rule that the design changed.

| Objection | Outcome |
| --- | --- |
| The property test lost its histories with requests 0.1 s and 1 ms apart. | Restored |
| `TimeUnitOrderTest` changed an input to keep its result, and `ClusterChangesTest` accepted any refusal. | Corrected |
| Two console tests had no successor. | One had been renamed, and one waited for the tombstone of an unknown id. |
| With groups, `RadioPartitionTest` allows 4 s for 3.5, `PlacementTest` 60 s for 40, and `LagLimitTest` 15 s for 10. | `PlacementTest` and `LagLimitTest` keep the earlier limits with one standby. The wider ones are costs of the second. |
| `DegradedLinksTest` allows 12 s for 10 with two standbys, and the new `BearerTest` a late lag of 3 s for 2. | The same cost |
| Two passing tests of the 5 s became expected failures, and 22 classes run only with pairs. | See [replica groups](replica-groups.md). |

Not checked: brigade scale, a power loss that drops unsynced writes, WebSocket clients in the record, and federation and merges, which did not exist yet.

## Version 0.2.0

The shard logs, placement, the radio stream, the codec and the ingress were rewritten, so a model that wrote none of them wrote a
second recorder and checker. The sections after this one describe the first.

Each cluster has three geostationary posts (275 ms), two line-of-sight posts (30 ms) and two radios (256 kbit/s, 80 ms), with 0.3 to 2% loss and an
expiry of 60 s. *Narrow* runs have 1,100 and 96 kbit/s links, which the load nearly fills. Sensors at every post send about 2,200 reports/s with churn,
stated accuracy, omitted fields, 10% duplicates and retries. Operators amend and drop 14 times a second, and repeat keys at other posts. Every
post has an unfiltered and a filtered stream.

The checker compares every shown field with its report and the stated rounding. It also checks one value per version, order, marked gaps, that nothing
refused or superseded is shown, that nothing saved is lost, the order of decisions, a cause for every drop, catch-up before answering, `lag_ms`, one
pair per epoch, and equal final pictures. It detects all five alterations of a doctored record.

**In 20 runs with 8.1 million saved reports and 61 million stream messages, it found one wrong answer, and no wrong value, loss or reordering.**
No result at a post without a fault took over 4.8 s. Several time bounds were missed. The 32 cores were shared, at the load average below; the
recorder's own delay was at most 0.18 s. The first column of times is the longest without a save of a track that is reported every 0.3 s, which is 1 s
without a fault. Both it and saved-to-shown omit partitions and restarts of all posts, and cover overlapping faults in `pairs` and `random`.

| Build | Campaign | Load | No save (s) | Saved to shown, fast / radio (s) | Convergence (s) | Finding |
| --- | --- | --- | --- | --- | --- | --- |
| `a3e7ec1` | process | 66-122 | 4.0 | 1.2 / 4.2 | 17 | Changes of relay, before the mirror |
| | network | 59-125 | 6.6 | 7.3 / 10.7 | 3.6 | 3, 4 |
| Before `15d3948`, with the mirror | network | 40-62 | 6.2 | 7.4 / 10.8 | 3.7 | 3, 4 |
| | pairs | 57-64 | 29 | 2.8 / 5.4 | 15 | 6 |
| | random | 57-65 | 12 | | 5.0 | 1 |
| | upgrade | 56-63 | 5.6 | 1.5 / 1.3 | 6.8 | 5; two errors of the checker |
| `6fd9ed0` | handoff | 69-88 | 5.8 | 1.6 / 2.5 | 7.3 | 5 |
| | slow | 56-58 | 2.4 | 4.4 / 2.1 | 2.0 | 2 |
| | random, narrow | 63-86 | 11 | | 9.8 | 7 |
| | classes, narrow | 58-88 | 15 | 6.2 / 17 | 22 | 2, 7 |
| `2fb8467` | network | 20-39 | 3.8 | 15 / 15 | 3.6 | 3 |
| | random | 19-39 | 11 | | 5.0 | |
| `fd2abe7` | process | 42-89 | 3.9 | 1.5 / 2.0 | 14 | |
| | network | 51-92 | 9.2 | 5.0 / 5.5 | 3.3 | 3, 4 |
| | pairs | 36-61 | 26 | 2.6 / 6.0 | 13 | 6 |
| | random | 27-54 | 10 | | 3.6 | |
| | upgrade | 63-85 | 3.3 | 1.2 / 1.9 | 6.5 | |
| | handoff | 50-86 | 6.4 | 1.5 / 4.1 | 6.5 | 5 |
| | slow | 72-82 | 2.2 | 1.6 / 2.2 | 0.7 | |
| | classes, narrow | 74-92 | 5.6 | 8.9 / 16 | 38 | 7 |

| | Finding | State at `fd2abe7` |
| --- | --- | --- |
| 1 | A drop was answered `superseded` by a tombstone. A report revived the track, and the drop was then applied; by the code, through the ingress's retry | `740a1ab` answers `unknown` then. A client that repeats a superseded drop with its key and time still drops the revived track |
| 2 | A fast post whose link fell to a radio's rate never got a position for its own shards, and `lag_ms` rose to 138 s. Each new track restarted its subscription | Fixed by `1d101ba`; in `slow` the lag peaks at 7.4 s, against 45 s |
| 3 | A radio kept a relay or standby that reached only radios: its reports failed for 8 s, or its saved updates were not shown until the fault ended | The relay changes after 2.5 s in one run at `2fb8467`. There, a standby that was not the relay stayed for all 15 s; no later change addresses that |
| 4 | An owner with 5% of a core kept its shards for over 5 s, in three of four runs | Open |
| 5 | The loss of a successor during its handoffs stopped a shard for over 5 s, in three of eleven losses | Open |
| 6 | A loss of the standby 1 s after the owner (two of two), or of the owner 2 s after the standby (one of two), stopped shards until both returned | Documented; nothing was lost |
| 7 | On narrow links, most faults exceed the 2 s and the 5 s. Once, a shard saved nothing for 14.8 s, beginning 21 s after the last fault had ended | Not examined |

A partition that cut off a pair and a radio also left a track without a save for 4.9 to 6.5 s.

| Campaign | Faults |
| --- | --- |
| process | Kill of an owner and a relay; pause and wipe of a standby; old disks; restart of all posts |
| network | Isolation of a relay and a radio; one-way cuts; partition; flap; a relay that reaches only radios; 5% of a core |
| pairs | An owner, then its standby 1, 1.5, 2 and 3 s later; a standby, then its owner |
| random | Nine rounds of overlapping faults at an owner, its standby and a relay |
| upgrade | `574c381` under load, then this build on its data; a kill; an outage of 140 s, longer than a tombstone lasts |
| handoff | Five kills of a returned post while shards are handed to it |
| slow, classes | Links that change class; 30% loss; loss of relays; a torn log; a corrupt checkpoint |

The first `upgrade` run was reported with lost updates and a lost amendment. Both were errors of the checker: `574c381` ignores `valid_s`, so its
tracks expired, and the amended track had gone unreported for longer than its tombstone lasts. The same record passes with these two exceptions, which no
second model has reviewed. Not covered: brigade scale, WebSocket, TAK and feeds, TLS, wrong clocks, power loss, `force-recover` and `force-roster`.

## Result for version 0.1.0

All 16 campaigns ran at `49eda69` with seed 32, six at a time on 32 cores: 142 steps and 2.0 million saved reports. The host withheld 794 s of
processor time in 888 s. **Fourteen pass.** None found a lost, reordered or twice-applied update outside what `force-recover` permits, an epoch
with two owners, an understated lag, or an unsaved report in a drain.

| Campaign | Finding | Evidence |
| --- | --- | --- |
| `outage` | 125 of 12,594 updates took over 2 s without a fault, at most 2.15 s | `status` messages were recorded up to 4.9 s after their `time`, and stated a lag of at most 0.73 s |
| `single` | 1 of 20 losses exceeded 2 s: 1,645 updates, at most 2.91 s | Even standbys' own updates were late, and `status` messages were recorded up to 2.2 s late |

Both point to the recorder or the host rather than to replication, but neither excludes a post that lacked processor time.

### The runs at `ead772e`

All 16 campaigns ran twice, with seed 32. Neither run found a lost, reordered or twice-applied update outside what
`force-recover` permits, or an epoch with two owners.

| Run | Processor time withheld by the host | Passed | Single losses over 2 s |
| --- | --- | --- | --- |
| Seven at a time on 21 cores, beside two simulations | 1,760 s in 1,100 s | 5 | 10 of 13, worst 11.1 s |
| Six at a time on 32 cores | 8 s in the first 250 s | 14 | 0 of 20, worst 1.50 s |

The first run was late even without a fault, by up to 16 s. Beside the second, `582a469` missed the 2 s in 9 losses of `single`, worst 2.5 s.

| Finding | Cause | State |
| --- | --- | --- |
| First run: a post that had just started showed ages 2.1 s too low | Probably its first clock readings, which waited in the socket and were kept during the backlog | Changed in `b410c82` |
| First run: a cut-off radio did not hold 7 expiring tracks that were submitted 3 s before the cut | Not examined; that campaign was also late | Not seen in the second run |
| `single`: `lag_ms` 1.2 s too low, once | An isolated standby counted its shard as current until its lengthened timeouts ended, while a planned change had replaced it | Fixed by `6fbac8e` |
| `random`: `lag_ms` 1.3 s too low, twice | By the timing, the same at a standby that kept its quorum but lost its owner; the owner's confirmation was valid for 3 s | Changed as described below |

Six campaigns ran again at `6fbac8e`, three at a time on 14 cores beside a build. `clocks`, `combined` and `random` passed. The other three did not:

| Campaign | Finding | State |
| --- | --- | --- |
| `network` | A radio's `lag_ms` was 1.1 s too low, twice, when a one-way cut met a change of owner. Its relay was the old standby: it heard the old owner, but not the successor's decision | Fixed; `StandbyLagTest` |
| `single` | 6 updates took up to 2.08 s, in 1 of 16 losses | Not examined |
| `roster` | One report ended `unknown` during a drain and kill; at `582a469`, six did | Fixed; `ClusterChangesTest` |

The planned fix for the lag was to count only the time until the owner was last heard. The record showed that it would not have helped, since the
old owner was heard throughout. A confirmation is now asked for every 0.4 s and is valid for 0.9 s, which also replaces the special case of `6fbac8e`.

The `unknown` report was sent during a handoff on loopback. The probable order of events, which a simulated standby with slow syncs reproduces: the vote ended before
the standby had synced the owner's last update, and the successor could not tell whether the retry was a duplicate. The owner now waits for that
acknowledgement, for at most 0.5 s less the round trip.

### The run at `ff74f80`

All 16 campaigns ran at `ff74f80` with seed 32, six at a time on 18 cores: 144 steps and 2.0 million saved reports. Fifteen pass.
**`single` missed the 2 s of promise 4**; its later runs are [below](#later-runs-of-single). No run found a lost, reordered or twice-applied update outside what `force-recover` permits, or an
epoch with two owners.

| Finding | Evidence | State |
| --- | --- | --- |
| Shown later than 2 s during a single loss | 8 of 16 losses, worst 3.3 s. Nearly all late updates are at radios; in one loss, 3 updates were late at satellite posts too | Changed; see [relay-change.md](relay-change.md) |
| The same while a killed post returns | 2 of its restarts, worst 2.4 s. The recorder stalled while the posts reported their usual lag | No defect of the posts; see [relay-change.md](relay-change.md) |
| Ages too low at a starved post | One post shared a core with 60 busy loops. Its cluster time fell 14 s behind, and one picture showed a track 20 s old as 6.6 s old and not stale. Once in two runs | Changed in `2246789`; not seen in one run since |
| A slow disk kept its roles | With 1.5 s per sync there was no alarm, and 118 of 4,903 reports at other posts ended `unknown` | Fixed by `a2f0084` |

About 2,000 results per run took over 5 s at starved posts. They are counted and not failed, as at a paused post. The longest time
without a save after a single loss was 4.4 s, and the slowest convergence 11.5 s.

### Later runs of `single`

The check is unchanged. These are all runs since, in order, on 7 cores of a machine whose other cores were in use.

| Build | Seed | Also on those cores | Losses over 2 s, of 16 | Longest | Returns over 2 s |
| --- | --- | --- | --- | --- | --- |
| Uncommitted, without the publication during a vote | 32 | one-core jobs | 1: three updates of a lost standby | 2.70 s | 0 |
| Just before `98be184` | 32 | builds and simulations | 1: 15 updates of intact pairs | 2.11 s | 0 |
| `98be184` | 33 | the run of seed 34, and record analysis | 9 | 4.63 s | 3 |
| `98be184` | 34 | the run of seed 33, and record analysis | 12 | 4.35 s | 5 |
| `98be184` | 32 | nothing | 0 | 1.64 s | 0 |
| `98be184` | 33 | nothing | 0 | 1.83 s | 0 |
| `98be184` | 34 | nothing | 0 | 1.62 s | 0 |

The second to fourth runs failed with a recorder that lacked processor time. In the second, `status` messages were recorded up to 1.2 s late
around the late updates. The third and fourth ran at a load average of about 36 on 32 cores, and reached 1.6 and 1.7 s in the step without a
fault, against 0.8 s alone. In the first 12,000 events of the third, `status` messages were recorded 1.06 s after their `time` at p90, against 5 ms in the first
run, while the p90 of the posts' own `lag_ms` was 0.84 against 0.82 s. The fourth record was not analysed. That evidence does not exclude late
updates at the posts in those runs, so the 2 s are shown only for a cluster and recorder that have 7 cores to themselves.

### Which updates were late

At `4007da3`, with seeds 32 and 33, all 16 losses of a satellite post missed the 2 s, and none of 5 losses of a radio. The kind of
loss (kill, pause, isolation, restart) made no difference. An owner's loss alone delayed no saved update.

| Class | Late updates at `4007da3` | Late at | Worst |
| --- | --- | --- | --- |
| The post was a relay (10 losses) | 280 to 890 per loss, in all shards: those saved from about 0.5 s before the loss to 1 s after it | Its radio | 4.1 s |
| The post was a standby (11 losses) | Up to 22 per post: those that it saved in its last 0.2 s and had not published | Every post, the owner too | 4.2 s |

| Commit, same 10 losses | Change | Losses over 2 s | Relay class | Standby class, at satellite posts |
| --- | --- | --- | --- | --- |
| `4007da3` | | 8 | 6, worst 4.1 s | 6, worst 3.6 s |
| `7e592eb` | The owner publishes a lost standby's last updates | 7 | 6, worst 3.9 s | 2, worst 2.8 s |
| `c70acc1` | A silent relay is replaced at the first suspicion | 4 | 4, worst 2.4 s | 1, worst 2.6 s |

Each row is one run, and the commits contain other changes too.

## Campaigns

Each cluster has 4 satellite and 2 radio posts on shaped links; `roster` and `upgrade` have 5 posts on loopback. It takes 800
reports/s, some duplicated, late or retried, and amendments and drops that are repeated with their key at other posts. Each report
has a unique position, and some tracks are reported only once. Every post has an unfiltered stream, a filtered stream, and polled
pictures and statuses. Each campaign's first step has no fault.

| Campaign | Faults |
| --- | --- |
| single | Kill, pause, isolation, fast restart, wipe, old disk, torn log, corrupt checkpoint, of owners, standbys, relays and radios; TLS |
| starvation | All posts on one core with 4 and 40 busy loops; one post with 60; all posts paused |
| mass | Frozen and slow consoles; isolation and wipe of the owner of 8,000 tracks |
| clocks | One clock wrong by up to an hour; expiry; an outage longer than a tombstone lasts |
| recovery | `force-recover`, after which the pair returns running, restarted or wiped; a full disk |
| upgrade | The build opens the configuration and data of `4007da3` |
| disks | Syncs that take 0.2 or 1.5 s, stall, or fail with EIO, at one post, a pair or all |
| combined | Two faults at once on a pair; all posts killed, also with one old or corrupt disk |
| random | Six seeded overlapping faults per step |
| degraded | A satellite link at 256 kbit/s; 30% loss; a post that hears only some peers |
| network | Blackout, cuts, one-way cuts, even and minority partitions, flapping, new IP address |
| old-disks | A disk from several epochs ago returns: isolated, in a minority, as its successor dies, in a cold start |
| outage | Four of six posts miss changes of 8,000 tracks for 10 minutes, and return together |
| losses | Two posts at once; an owner, then its successor; no quorum; a cold start of 4 of 6; attrition to 3 posts |
| power | A pair or all posts lose every unsynced write: each ext4 image is copied below the page cache |
| roster | Drain, add, retire, SIGTERM, new port and link class, second process, `force-recover` |

All 158 checks of the interface pass, and all 41 of roles, limits, revocation, the audit log and CoT.
All 16 doctored records, with one alteration each, are detected.

## Promises and their checks

| Promise | The record must show |
| --- | --- |
| Saved means two disks | No save is faster than a delayed sync of its owner or standby. No saved update is rolled back or missing at the end, also after a power loss |
| One order | Versions and observations never go back, also across restarts. One value per version. Each stream step names the held version, and a gap is marked |
| One owner | One owner and one standby per epoch. A track's epoch never falls. No owner changes without a quorum |
| Freshness | Shown within 2 s without a fault, during a single loss and during the return. Convergence within 60 s. Correct ages and stale flags |
| A cut-off or lagging post says so | It reports `cut_off` and keeps serving. Above 2 s of lag, a stream's `lag_ms` is at most 1 s too low |
| No silent acceptance | A running post answers every request within 5 s. Nothing refused or superseded is shown. No unreachable owner saves. An operation applies once |
| Takeover within 5 s | No shard is longer without a save after a single loss |
| Catch-up before answering | A restarted post shows nothing older than what was saved before its start, and answers 503 while it reaches too few voters |
| Service continues | Every report is saved without a fault, in a drain and beside frozen consoles. Intact pairs and the survivors of two losses keep saving. A slow link or disk costs other posts at most 1% |

Not covered: brigade scale and rates, 300 consoles, the SBS and AIS feeds, the Java client, the browser console, rate limits, and the
commands `demo` and `lab run`. That a restarted post does not *vote* early is visible only through its effects.

## Faults of the check itself

A model that wrote none of these corrections reviewed them. It found the first four as strict as the promise, after two were tightened
at its request, and the fifth as strict as before.

| Check | What was wrong | Correction |
| --- | --- | --- |
| Every report is saved in a step without a fault | The next fault began as the step ended, and a batch takes up to 2.2 s. In a new record, all 4 failed batches were sent in the last 0.22 s | The next fault waits for the step's batches; the same batches are checked. Doctored first, middle and last batches are detected |
| Reported lag | A delayed stream counted as lag of the picture | It uses the stream's own status messages, in stream order |
| No save before the sync | It took a result's `epoch` for the epoch that saved it | A later grant can replace a stalled standby. A stalled owner is never exempt |
| Intact pairs keep saving | Six shards were handed off just before the partition | It uses the pairs at the partition, and fails if none is left |
| Order of a stream's messages | It changed a track before `synced`, and expected the change after it | It waits for `synced` |

A second kill of a dead post also shortened its recorded outage; that correction makes the check stricter. Four earlier corrections
were reviewed in the same way: an unrecorded manual restart, a field name expected in the error for `NaN`, a 15 s bound on a full
disk although the log is preallocated, and a drop that only a force-recovered pair held.

## Defects that earlier passes found

All are fixed; [ownership.md](ownership.md) has the changes. The last whole run of the first eight campaigns, at `1ac4a11`, missed the
2 s in 11 of 16 losses, worst 4.3 s.

| Commit | Defect |
| --- | --- |
| `9ba398b`, `c560275` | A pair that saved while cut off, was force-recovered and restarted with intact disks lost those tracks (8 and 1 in two runs) |
| | A satellite post whose link fell to 256 kbit/s kept its roles: 492 of 5,440 reports at other posts were not saved |
| `ba34203` | `force-recover` completed the destroyed owners' undecided grants, and 3 shards refused reports for 95 s without an alarm |
| | 5,811 applied reports were answered `superseded`, because the ingress's retry met its own first copy |
| | An amendment that was repeated with its key after `force-recover` was applied twice |
| | A post that returned after `force-recover` answered before its resubmitted positions were saved, and lacked 7 tracks |

One run at `ba34203` also saw a radio's planned standby change 3 s after a blackout ended. The check forbids that for 4 s, and was left as it is.
