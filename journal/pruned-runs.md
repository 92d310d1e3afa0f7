# One pruned run, and a sequencer that is heard past the gate

## The problem

[At full size](full-size-lobby.md) the home's gate stayed shut for 30 to 35 s after a cut of a minute, and the other regions took 600,000 updates a second all that time.
[Pruned spans](catching-up.md) gained only 1.7 times. Each had to fit one request, and most of that was its last second, which is always alive. None was made before the heal, or before the other groups had caught up.

## The run

`CatchUpReader` prunes the log while the standby is away, so the run is ready at the heal. `HolderFeed` sends it in pieces of 1 MiB. `StandbyGroup` stages them beyond its header's `through`, and moves that only with the last.
Any other span discards them, and a promotion or a stopped reader never reads them. After a failure the leader goes on from the last piece that is staged.

A run may be taken up at any of its positions, since what it leaves out is replaced by its own later writes. So the log can be sent as it is beside a draft, and lost answers cost nothing.

| question | options | chosen |
| --- | --- | --- |
| When may a run leave, if it needs entries of other groups? | Send the pieces at once and hold back the last. But two groups then wait for each other, and only a timer can part them, which cannot see the other's pieces. | No piece leaves until the needs are stored. Until then the group sends its log as it is, with only a quarter of what it has so sent on its way. Nobody waits, and the quiet groups get most of the link. |
| May two hot groups both prune? | Only with a common cut, and a fixed point at promotion. | No. Each needs the other's positions, so both send the log whole, as before. |
| The spare? | A promotion, and the relay to a standby, read a spare page by page, and each page counts. | It is sent the log whole. |
| In how many steps is a run applied? | Bounded steps would show stopped readers rows that never were. | In one, as entries with equal needs already were. So a run has at most 128 MiB, and a region's groups share a 16th of the heap. The next is made while it is on its way. |
| When to try again after a draft that did not halve the log? | After four times its bytes. But a short draft of a hot actor always fails, and a slow standby then fell 12 s further behind, by our reckoning. | Also once twice as many entries are unsent. That was not measured. |

It costs that memory at the leader, and a second write of the run at the standby. A leader that was elected during the cut does not know where the standby stands, so it begins at the heal.

## What it gave

| | before | after |
| --- | --- | --- |
| `HotActorAfterCutTest`, the first verdict in the seven of ten seeds with several groups and over 1 MB alive | 14 to 59 s | 3.2 to 5.1 s, where the live bytes alone take 1.4 to 3.2 |
| the same, with one group | 2.2 s | 1.6 s |
| the same, with two groups and almost nothing alive, two seeds | 0.7 and 39 s | 2.0 and 1.3 s |
| The bench's lobby on three nodes, with 75,000 updates a second at home and a cut of 36 s, in a build that counted as marked | not run | 16 MiB sent for 587 MiB of log, 0 refused, and every verdict in time |
| [X10404](bugs/X10404-verdicts-stand-still-after-a-cut-has-healed.md)'s five regions, with results that stay alive | 15 and 25 s | 10 s, in windows of 5 s. That includes the gate's keeping a flow's place. |
| the same, with no results | not run | within the first 5 s |

Each real figure is of one run, on eight cores of a busy machine.
The test allows 3 s beyond the live bytes. Of 40 further seeds, three took 0.1 to 0.8 s longer than that. We take the cause to be what is sent beside the draft.

## What tells no order does not wait

We guessed that results which go ahead waited at the home's gate. They never did. Only the word that the sequencer is at work did, so a far region took the wait for a cut, and [throttled nothing](bugs/N16-a-gated-sequencer-looks-silent.md).

That word is now `AtWork`, which passes the gate, for marked actors too. It is sent twice a second while verdicts wait there, but only if a holder has advanced within 1.5 s. Otherwise full holders would have every region refuse the actor's updates.
At first only the groups that the oldest output lacked counted as advancing. In one seed another group had filled a thin link with its whole window, and nothing was said for 22 s. So any group that is far behind counts.

The throttle forgives a backlog the age that it had at the heal. A surge adds nothing to the age of the oldest update, so `lobby.toml`'s stampede could have doubled a backlog unchecked.
A backlog now also counts as being as old as it would have taken to gather at the cut's rate. That is shown only in `BacklogThrottleTest`.

## What is left

- The rate of ordering in a drain, and the rebase before the first verdict, are as they were.
- On a thin link one group's window can hold up another's for as long as it takes to pass.
- A build with no marked method still gives its standby up 2 s after a cut of over 30 s has healed, though a run would soon have it caught up.
