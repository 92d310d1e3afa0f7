# The lobby on five sites

## The problem

`lobby.toml` first ran at scale 1 on `178e68d5`, with three servers of eight cores in each of five sites, and standbys. It kept one order and applied each update once.
But **its backlog never drained**: 24 million tentative updates had no verdict when its time was up. No core was full. The home's cut ended at 240 s, with 38 million queued.

| seconds | load | ordered a second | what the metrics, taken every 10 s, showed |
| --- | --- | --- | --- |
| 240 to 270 | 750,000 | 160,000 to 230,000 | The home's gate was shut. Its standby was sent 1.6 GB for 2.7 GB of log. A successor was filled beside that, at up to 39 MB/s, and then dropped. |
| 270 to 300 | 750,000 | 690,000 to 880,000 | Each far region got about 220,000. The ordering thread and the home's rebases took 1.2 cores between them. |
| 300 to 330 | twice that | 340,000 to 560,000 | Far regions stopped storing their results. About one save was made a second. Singapore was hardly throttled, and its queue grew from 11 to 18 million. |
| 330 to 360 | none | 1.1 to 1.5 million | The thread was full. |

After the slow disks, the home's own queue also stood at 3.4 million while the others drained.

## What was changed

| cause | change | gain by itself |
| --- | --- | --- |
| A save held 4 MiB of a region's logged results, which is 100,000 of the lobby's, or 8,192 runs. At one or two saves a second that is the home's own load. | 12 MiB, and 32,768 runs. A region is still owed at most 24 MiB. | In virtual time, with commits of 400 ms: 10.5 MB of results a second before, and all of the 12 offered after. |
| The holders' lateness was counted from the start of the cut, so a successor was begun 2 s after the heal. | None is begun for lateness within 30 s of the region's own cut. Holders that are silent are replaced as before. | The fill's 1 GB is not sent. |
| A [pruned span](catching-up.md) bears its last second's writes whole, which we reckon at 20 MB of its 24. | A span may have 48 MiB, and the next is made while it is on its way. After a slow one the bound shrinks in proportion, where it fell to 1 MiB. | Spans that pruned at all carried 178 to 350 MB of log each. |
| Any silence of 1.5 s had the throttle forgive a backlog its whole age. An overloaded sequencer is often that silent. | A silence is forgiven only its own length. A cut or a move is forgiven as before. | Shown only in `BacklogThrottleTest`. That it was Singapore's cause is a guess. |

## A run with counters, which mostly failed

[A build with counters](lobby-on-five-sites-probes.diff) had the second and third changes, and switched four limits on in turn every 10 s, so that one drain would give the gain of each.
It gave none. The home's machines lost three of their eight cores to the hypervisor, its commits took up to 14 s before any fault, and most counters were cut off the log's lines. What was left showed this:

- In the few seconds whose waits survived, a region waited for the bounds on a save, for the home's window, or for what it was owed. None waited for the thread.
- The gate opened after 54 s. Only 4 of 18 attempts at pruning halved their span, and the far regions' attempts never did, since a queued journal is all alive. After a failed attempt four times as much is sent plain.
- While those four spans were sent, the log was covered at 86 MB/s, against 65 just before. One of them took about 5 s to be taken. So the longer span is not proved to be a gain.
- Far regions often took over a second to say that results were safe, which is when the sequencer gives up on them.

## What failed

**Waiting 2 s for a region to store its results.** With a round trip of 1.1 s in virtual time, none was then logged late. But 1,609 were ordered in a drain of 6 s, where 6,417 had been.
The far window starts at 1 MiB and widens once a round trip, so giving up on it was the quicker way.

## What is left

- The drain needs 1.65 million a second, and the thread alone did 1.5 on these machines. So rule 9 cannot hold there, whatever it waits for.
- The far windows stayed at 2 to 5 MiB, which fits 220,000 a second. Results could go to the home's log whenever a far window is full, at the price of the busiest disk.
- The sequencer shares its loop with its region's copy, which the stampede keeps 90% busy.
