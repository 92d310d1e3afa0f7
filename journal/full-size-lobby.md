# The lobby at full size

## The question

`lobby.toml` at 0.5 is bound by the one disk that five regions share on one machine, and scale 1 needs more than 32 cores.
With a disk for each node: are 750,000 updates a second answered and confirmed in time, and what does the drain after the partition wait for?

The smallest cluster that answers it has three servers and one generator in each of five sites.

## The first run

**The backlog never shrank, since the home's standby held everything up for 30 s, and ordering then only matched the arrivals.** It was of `178e68d5`, on 15 servers of 8 cores. The verdict was `UNSAFE`: 24 million tentative updates had no verdict when time was up.
Nothing was forked, lost or applied twice, and every actor was read back after the power cut. 89% of the lobby's updates succeeded, and 42% were on time. The control missed 90 of 130 windows.

| phase | ordered a second | limit | computing | sending | disk | stolen | idle | what they waited for |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 50 to 80 s, no fault | 750,000 | | 15% | 22% | 2% | 11% | 48% | Commits, which took 9 to 23 ms. Each copy's loop was 62 to 76% busy. |
| the 30 s after the heal | 160,000 to 230,000 | 1.65 million needed | 18% | 23% | 4% | 9% | 46% | Virginia's standby was catching up, and its gates dropped 10,000 messages a second. The shares are of 40 s. |
| the next 30 s | 690,000 to 880,000 | | | | | | | No core was saturated. |
| the stampede | 340,000 to 560,000 | | | | | | | |
| no load | 1.1 to 1.5 million | 3.2 million: the ordering thread alone | | | | | | |

While the gate was shut, the standby was sent 1.6 GB for 2.7 GB of log, and a successor was filled beside that. In the stampede far regions stopped storing their results, about one save was made a second,
and Singapore was hardly throttled. After the slow disks, the home's own queue stood at 3.4 million while the others drained.

## What was changed

| cause | change | gain by itself |
| --- | --- | --- |
| A save held 4 MiB of a region's logged results, which is 100,000 of the lobby's, or 8,192 runs. At one or two saves a second that is the home's own load. | 12 MiB, and 32,768 runs. A region is still owed at most 24 MiB. | In virtual time, with commits of 400 ms: 10.5 MB of results a second before, and all of the 12 offered after. |
| The holders' lateness was counted from the start of the cut, so a successor was begun 2 s after the heal. | None is begun for lateness within 30 s of the region's own cut. Holders that are silent are replaced as before. | In the second run the fill began after 30 s, and not after 2. |
| A [pruned span](catching-up.md) bears its last second's writes whole, which we reckon at 20 MB of its 24. | A span may have 48 MiB, and the next is made while it is on its way. After a slow one the bound shrinks in proportion, where it fell to 1 MiB. | Spans that pruned at all carried 178 to 350 MB of log each. |
| Any silence of 1.5 s had the throttle forgive a backlog its whole age. An overloaded sequencer is often that silent. | A silence is forgiven only its own length. A cut or a move is forgiven as before. | Shown only in `BacklogThrottleTest`. That it was Singapore's cause is a guess. |

## A run with counters, which mostly failed

[A build with counters](full-size-lobby-probes.diff) had the second and third changes, and switched four limits on in turn every 10 s, so that one drain would give the gain of each.
It gave none. The home's machines lost three of their eight cores to the hypervisor, its commits took up to 14 s before any fault, and most counters were cut off the log's lines. What was left showed this:

- In the few seconds whose waits survived, a region waited for the bounds on a save, for the home's window, or for what it was owed. None waited for the thread.
- The gate opened after 54 s. Only 4 of 18 attempts at pruning halved their span, and the far regions' attempts never did, since a queued journal is all alive. After a failed attempt four times as much is sent plain.
- While those four spans were sent, the log was covered at 86 MB/s, against 65 just before. One of them took about 5 s to be taken. So the longer span is not proved to be a gain.
- Far regions often took over a second to say that results were safe, which is when the sequencer gives up on them.

## What failed

**Waiting 2 s for a region to store its results.** With a round trip of 1.1 s in virtual time, none was then logged late. But 1,609 were ordered in a drain of 6 s, where 6,417 had been.
The far window starts at 1 MiB and widens once a round trip, so giving up on it was the quicker way.

## The second run

**It is `UNSAFE` again, with more left over: 32 million tentative updates had no verdict when time was up.** It was of `019766b8`, with all four changes, untrained, on other machines.
Two of the home's three had stolen CPU throughout, as had those of its standby and its spare. Nothing was forked, lost or applied twice, and every actor was read back. Both runs are void for their generators' lag, and neither separates the changes from the machines.

| | first run | second run |
| --- | --- | --- |
| the home's own queue, 15 to 20 s after the slow disks | 3.4 million | 62,000 |
| the home's gate was shut after the heal for | about 30 s | about 35 s |
| ordered a second under load, once it was open | 690,000 to 880,000 | 860,000 to 1.18 million |
| in the stampede | 340,000 to 560,000 | 260,000 to 370,000 |
| with no load | 1.1 to 1.5 million | 1.1 to 2.2 million |
| confirmation, p99 | 191 s | 80 s |

- The larger saves did what was expected of them, wherever the gate was open.
- **The standby never caught up.** It took 6 to 15 MB/s for two minutes, and it was the spare, which is sent the log unpruned, that opened the gate. The longer spans may be the cause, or the standby's starved machines. In the first run it took 20 to 85 MB/s. So that change was taken back.
- In the stampede shipping fell 12 s behind and the gate shut again, beside the successor's fill and a follower whose syncs took up to 9 s. Far regions then accepted up to 300,000 a second, since nothing is throttled while the sequencer is silent.

## What is left

1. **The gate after a cut is the worst wait.** About 30 s of it costs the drain 30 million updates. [One pruned run](pruned-runs.md) has since [ended that wait](limits-at-scale.md#the-lobby-at-full-size).
2. The far windows for results stayed at 2 to 8 MiB. Results could go to the home's log whenever one is full, at the price of the busiest disk.
3. The sequencer shares its loop with its region's copy, which the first stampede kept 90% busy.
