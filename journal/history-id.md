# History ids

Posts compared only numbers. A reinstalled majority, a downgrade or a restore reused them, and each earlier fix inferred one
more case from the disks: non-voters' answers at a first boot, marked instances, skipped epochs and generations, and a
special message for rosters from files. Five known issues remained, because equal numbers can mean different data.

## Where the id is checked

| Option | Why not, or why |
| --- | --- |
| The payload of the Noise handshake | The simulator does not run the transport, and posts of different histories must still talk to adopt one. |
| A first message in each session | A foreign post would count as heard, and so as reachable. Channels also overtake each other. |
| A round trip before the first datagram | It delays every restart. |
| Eight more bytes in each opening datagram | The longest header has no room left beside a full segment. |
| **32 of the 64 bits of each session id** | It costs no byte and no round trip. One-way datagrams grow by 4 bytes. |

Two histories share a tag, and two processes a session id, with a probability of about 1 in 2^31.

**Wrong guess.** A foreign session id first ended the session with its sender at once. A test with random datagrams showed
that garbage then resets a good session, so only a well-formed statement does.

## How an id is agreed

- **Bootstrap and restore** collect promises outside sessions, because empty disks have no session with a survivor. A
  process that promised has run since before the history, so its disk lacks no vote of it. That replaces every rule about a
  first boot: an empty disk always counts as rolled back.
- **A restore** is a forced roster that keeps every member. Its era and fence grants already give each shard a new generation
  from all logs, so eras stay. They also keep versions rising for clients that ignore the id.
- **The conversion** uses the roster's Paxos. An id derived from the cluster's id would be the same after a downgrade. A
  tentative id that a post may change until it is active lets two ids become active, because its answers have already
  counted. A voter that accepted the id adopts it from any one post, or the first post to switch would leave the others
  without a quorum.
- **Any other post** needs a peer that reaches a quorum of its own history. Counting the voters at the adopting post fails
  when its roster is too old to list them.

## The fork point

It is the roster version and the sum of all shards' log indexes. A vector of indexes does not fit a statement. The sum can
admit a post that is ahead in one shard and further behind in others. That is safe, because the new era is above its numbers,
and its later states are submitted again as after `force-recover`.

A disk whose configured roster is of a later history opens no session at all. Using the stored roster would trust posts that
were revoked since the backup, and using the configured one would spread old data under the new id.

## What the simulator found

One seed in 17 ends with a quorum that restarts from backups or empty disks, and a restore under crashes and outages. Four of the
first 1,260 such seeds failed, in two ways.

| Finding | Change |
| --- | --- |
| The founder crashed before its sync, after it had reported success. | It syncs the roster before any peer can adopt it, and answers once all founders have stored it. |
| Founders restarted and lost their promises, while another voter was destroyed. No post named a command. | A post also asks for `admin restore` if only old disks keep enough running voters from starting. |

Letting a restarted founder adopt the history from one post was rejected, because a later downgrade would adopt it too.

Real posts found a third case. In a slow start, a host's stall heartbeats made an abandoned post count four foreign ones as
reachable, so they adopted its history. Only a post whose announcement has arrived counts now.

## What stays

The position file and the inode number are how a post detects an old copy in the first place. The survey of `force-roster`
checks that no survivor reaches a quorum. The hash of the grants still reports a split after images of whole machines.

## Tests whose expected result changed with the rule

| Test | Change |
| --- | --- |
| `RolledBackQuorumTest`, `CopiedDisksTest`, `RestorationTest.forcedRecoveryWaitsForARadioThatHoldsTheOnlyCopy` | A rolled-back quorum needs `admin restore` in place of `force-recover`. |
| `RolledBackQuorumTest.nonVoterWithForgottenEpochsReplacesNoLaterGrant` | Data from after the fork stays outside, and is no longer merged. |
| `twoGrantsOfOneEpochAreReportedUntilTheReplacedPostsRejoin` | Replaced by `mistakenBootstrapMixesNothingAndIsReportedUntilTheReplacedPostsRejoin`. |
| `pairThatOutlivedARestoreResumesAfterANewEpochOrAForcedRecovery` | Deleted, because the stricter test beside it passes. |
| `AbandonedDiskTest`, `AbandonedRosterTest` | Downgraded records lose their id, and the returning post joins after `admin set-aside-data`. |
| `BearerTest.fastBackupKeepsEverySessionAndRole` | It counts session resets from after the bootstrap. |
| `SoleVoterStartTest` | The member has a complete disk, because two empty ones now wait for a restore. |
| `StalledVoterTest.twoWritableDisksSaveAfterTheRestart` | The disk is full, which the simulator now tells from one that blocks. |
| `ControlTrafficTest.radioLearnsTheLagOfARadioThatOnlyItsSecondHubHears` | It arranges its precondition, which the seed had happened to meet. |
| Two cases of `FileStorageTest` | Deleted with the detection of a downgrade and of an emptied directory. |

The bootstrap shifts every simulated execution, so tests of time bounds draw other samples. Before and after the change, 1 of 40
seeds of `ownerHasShortOutages` exceeded 5 s (5.4 s and 5.8 s), and so did 3 and 1 of 12 seeds of `linkFallsToTheRateOfARadio`.
The ratio of `radiosGetDifferentBackupsInAColdStart` exceeded 2 in 1 and in 4 of 12 seeds.

## How a history is agreed

| Created by | How it is agreed |
| --- | --- |
| `admin bootstrap`, `admin restore` | Each post promises one founder at a time. A restore also starts an era. |
| The upgrade from 0.3.0 or earlier | Paxos decides it as a roster change, before any shard resumes. |
| `force-roster` | With the forced roster. Sessions continue, because the fenced posts are retired. |
