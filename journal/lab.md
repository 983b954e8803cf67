# How the lab records and judges a run

The brigade sends about 1.2 million updates a second to 324 consoles, on the machine that also runs the 24 posts. The
lab must check all of it without becoming the bottleneck that it measures.

## What to record

| Option | Size of a brigade run | Verdict |
| --- | --- | --- |
| Every message of every console, as NDJSON | 367 million messages; about 100 GB (estimate) | Not built |
| Every message, 3 bytes each, all checks offline | About 1.1 GB (estimate) | Not built: the writes share a disk with 24 fsync loops |
| Order checks while reading; each distinct value once; times only for measured consoles | 417 MB measured; checked in about 15 s | Chosen |

A console's order needs only its own previous state, so it is checked as the record is decoded. "One value per version"
needs all consoles: each agent writes a value when it is not among that track's last 32 fingerprints, and the checker
compares. The cache only compresses; a miss repeats a record and hides nothing. For larger runs `history_sampling` keeps
one track in N, and the order and final-picture checks still cover every track.

## Measurement errors found, and their fixes

| Symptom | Cause | Fix | Effect by itself |
| --- | --- | --- | --- |
| Smoke: reports left up to 2,737 ms late | Each batch without an idle connection opened one. Cold TLS handshakes stalled the event loop, which caused more of them | A pool that grows ahead of demand, one handshake at a time | 62 ms; submit-to-shown p99 6.7 s to 2.7 s |
| Brigade: 89,151 false violations, 16 s latencies | Linux shares a busy machine equally among sessions. Each post has its own, so the agent got about one core | `lab run` raises its session's weight. In the same change, tracks appear over the first half of the warm-up | Not measured apart. Together: no violation, reports at most 90 ms late |
| Smoke on 2 cores: half of the reports not saved, takeover 13 s | C2 took 7.4 of a post's 19 CPU seconds, and 18 of the agent's 32 | C1 only, when there are over two posts per processor | 97% saved, takeover 1.9 s, no false takeover |
| Chaos: a standby replacement of 11.7 s that really took 2.5 s | A resumed post was the first to show an old epoch's update, so that epoch seemed to have outlived the fault | Only results prove that an epoch still saves | The figure is right; a test holds it |

The first guess for the second row was a lag estimate in the product. The plot of results per second showed that the
agent itself had stalled.

## Requests without an answer after a power loss

A run on separate machines had 746 `MISSING_RESULT` violations at a post that had lost power. Reproduction: 4 posts in
namespaces at 2,000 reports/s; drop all of one post's packets, kill it, let its sockets expire, and restart it after 10 s.
That gave 523 violations, each within 2 ms in the printed sample. The agent's 64 idle connections had outlived the machine.

| Option | Verdict |
| --- | --- |
| Excuse a reset soon after a restart, or send the batch again | Not built: either would hide a post that really breaks a connection |
| Close the pool when a status poll fails | Not built: an overloaded post would get 64 TLS handshakes, and replacement posts are not polled |
| Probe one idle connection after a silent second, and all after two or after a break | Chosen: 0 violations in the same reproduction |

The Java client sends such a call again, so it does not have this fault.

## The lab's own cost

`brigade`, 50 s of warm-up, 20 s measured around Kestrel's loss, on 20 cores of a shared 32-core machine. One run each, with
the same post code. The two changes affect different processes, so each row is one change by itself.

| Part | Before, cores | After, cores | Change |
| --- | --- | --- | --- |
| Agent | 2.20 | 1.53 | A move reads only its console's own entry; versions are published for the final comparison only; the value cache is one flat array, keyed by the raw bytes; the cache misses of 64 moves overlap |
| Links | 1.49 | 0.99 | `wirefilter` opens both tap devices, so `vde_switch` is gone |
| Posts | 8.32 | 8.47 | |

The check of console updates alone, in a single-threaded loop over random moves:

| Tracks, consoles, sampling | ns per update | Heap, MiB | One final comparison, CPU s |
| --- | --- | --- | --- |
| 60,000, 324, 1 | 670 to 127 | 344 to 340 | 4.2 to 0.6 |
| 600,000, 250, 32 | 363 to 131 | 3,835 to 2,757 | 32.9 to 8.0 |

The comparison also ran one console at a time, and now runs on all event loops. The parts of the agent's change were not
measured apart.

A stand-in for one machine's share of `division`: 4 loopback posts with TLS, 600,000 tracks, 60,000 reports/s, 254 consoles,
about 2.1 million console updates a second. The agent used 1.97 cores, no report left more than 56 ms late, and there was no
violation. With `-XX:+UseTransparentHugePages` it used 1.67 cores, but 13.7 instead of 9.4 GiB with the default heap limit, so
that is an option and not the default. One run each. `division` itself was not run for these figures.

On separate machines, agents with 500 consoles each sent reports up to 14 s late. Consoles and sensors shared threads, and a
pool grew by one handshake at a time on those busy threads. Sensors, measured consoles and other consoles now have their own
threads, and a pool opens up to 8 connections while reports wait. With an agent confined to 2 cores (6 posts, 30,000
reports/s, 506 consoles; one run each, the two changes together, and post code about 15 minutes apart):

| | Violations | Reports unknown | Latest report | Submit-to-shown p99 |
| --- | --- | --- | --- | --- |
| Before | 11,012 | 27% | 9.3 s | 21.3 s |
| After | 0 | 0 | 1.8 s | 4.3 s |

An overloaded agent's unmeasured consoles now fall behind instead, and the posts compact their updates. That eases the posts'
work, so `console_delay_max_ms` reports it.

What did not pay:

- Turning off `bridge-nf-call-iptables` in the namespaces: 0.74 against 0.75 CPU s for 10,000 frames. Wake-ups cost the most.
  In that test two links of 150 ms gave a median of 300.15 ms.
- The analysis takes 8 s and 30 CPU s for 1.2 million reports, a fifth of it compilation. Its profile is flat, and it runs after the
  posts have stopped, so it was left alone.

## Flaky tests

| Cause | Fix |
| --- | --- |
| Two labs chose the same free port; port 10080, which browsers refuse, was in the range | Leases in `/tmp` that last until `lab down`. A process that holds the sockets would also work, but every lab would need one more process |
| A test read a counter that an earlier test's result could still raise, or began during a takeover after a pause | Wait for the tracks themselves; wait for live pairs before each test |
| Three browser test files ran at once, with 15 posts | One at a time |
| Two agents had a fixed 3 s to connect | The first chooses the start when it is connected |
| A revoked WebSocket was closed without a Close frame. The JDK's client lost the end if it came during `onBinary`: 1 of 6 runs on two cores, and at once with a listener slowed by 300 ms | The post sends status 1008 first |
| jqwik drew new seeds; downloads were not retried | Fixed seeds; retries for apt, npm and Maven |

Only the port collision and the WebSocket were seen to fail. The others were found by reading the tests.

## Judgement calls

- **Sensors of an isolated post move.** If they stayed, its home shards would get no report in the new epoch, and no
  takeover could be measured. One report in 16 stays, so that refusals are still tested.
- **Unreported lag** is over 5 s of real lag with less than half of it stated. The rule found two product bugs in the
  first chaos run: a resumed post repeated its status from before the pause (1.1 s stated, 21 s real), and a shard with a
  live owner and a dead standby counted towards neither lag nor alarm (4.7 s stated, 22 s real).
- **A report that is never shown** stops its clock at the end of the run. Leaving it out would flatter the maximum.
  A 110 s `degraded-links` had 52, and its history shows that all 52 were refused and that nothing later of their tracks was
  saved. About 8 tracks end each second and no report is retried. Posts refuse reports while their link is at 256 kbit/s.
- **A drop does not excuse a missed update.** The checker used to ignore what a console lacked of a track that was later
  dropped. Such an update now counts as shown at the drop, and as lost if that is over 60 s later.
- **Copies of a report are judged alone.** For 15 minutes a copy could carry its first copy's result. That would have hidden a
  product fault, a copy answered as saved by a dead owner, so the exemption was removed, with an older one in the epoch check.
- **Chaos never damages two disks within 40 s.** That can destroy both copies of a saved update, which no promise covers.

## What full-size runs found in the product

| Run | Finding | Outcome |
| --- | --- | --- |
| `brigade-radar`, a03d41e | 884 statuses understated the watched lag. A track that left a watched filter was sent as routine | Fixed; none at 54f0530 |
| `degraded-links` for 160 s, 0e796dd | A radio owner needed 5,064 ms to replace its standby at a 1.2 s round trip; 12 false takeovers | See the later figures in `journal/figures-before-0.4.0.md` |
| `mass-takeover`, 556a3b7 | An owner that dies during its own proposal delays the takeover by a second decision: 12.8 s on an overloaded machine | Reported; not run again on this machine |
| `chaos` on overloaded 8-core machines, 76ea50a | Seeds 8 and 10: convergence of up to 94 s, and with seed 10 a radio's home shard that saved nothing for 315 s. That run saved 25% of its reports and had 849 false takeovers | No violation and no false takeover with either seed at full load on 20 cores, at d711bb5. The stopped shard's cause is unknown: no logs were kept |

## File readers

Samples of each input were rewritten as editors and spreadsheets save them: 313 variants of a trace, a scenario, a roster, and
`feed`'s CSV, NDJSON, SBS and CoT. None was silently misread. The trace reader rejected 10 ordinary forms, such as semicolons
and another column order, and was changed to read them. AIS files were not varied.
