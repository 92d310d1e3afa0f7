# How a loop learns what the standby holds

## The problem

An output for another region [waits until all that its loop has seen is stored](standby.md), in every group. Only a group's leader hears how far its log is. So each loop asked each leader, and again after every span.
That was 34 to 45 questions a second for each pair of a loop and a group: the one cost of a region that grew with loops times groups. By extrapolation, the peak at full size had 60,000 a second, beside 40,000 commits.

## The design

1. After each span, a leader tells group 0's what it knows to be stored. That message has no answer, and may be lost.
2. A loop has one question under way. It names the needs of its oldest output, and is answered once those are stored. It goes to group 0's leader, or to the only group that is lacking.
3. If that has taken 400 ms, the loop also asks each group that is lacking, as before. So a group 0 with no leader holds up no output that does not need it.
4. A busy leader ships once in each 40 ms of the wall clock, where it shipped 40 ms after its last span.

The last pays for the further hop. An output waits for the last of all groups. With twelve that ship at random times that is 37 ms on average, and in step it is 20. That is arithmetic, and was not measured. Clocks that differ only give that gain back.

**No position counts under another term.** A leader and a loop each take a vector only if it is of their own term. The word of one group already reached another's leader before, in the questions.
What is lost on the way to group 0 is made good by the next span, or by the keeper, which asks every group ten times a second.

| design | why not |
| --- | --- |
| Send the vector back with each commit's answer | A leader knows only its own group, and most loops commit only to that one. The leaders would still have to tell each other, which is groups times groups. And a loop that has stopped committing would hear nothing. |
| A loop asks its own group and group 0, and so carries the word | It was the prototype. A group of which no loop happens to be waiting is then heard of only after the 400 ms. |
| The host of shard 0 gathers | Its loop runs actors, and may have a hot one. Every output of the region would wait for that. |
| Group 0 answers whenever it has news | That is as many answers as before, from one node. |
| Spans further apart | Gathering for 40 ms had spans fall by only 17%, and every output waits longer. |

## Notices

An [early message](early-messages.md) has each group's standby tell its receiver. Each batch of such notices had the standby log a question, which is a round of Raft and three syncs. And the leader shipped a span before its turn, even if the entries had left.
The node that takes the spans now gives notices by what it has answered to them (`ArrivedNotices`), and a leader ships early only for entries that have not left.

## What it gains

Two regions, each of three nodes, six loops and six groups, took 3,500 calls a second of the peak. All shared four cores, which were starved, so only the counts mean anything. Each commit ran once.

| messages a second | before | after |
| --- | --- | --- |
| questions about the standby, the keeper's included | 1,089 | about 330 |
| their answers | 1,089 | about 330 |
| leaders' words to group 0 | 0 | 263 |
| socket writes that the questions and words began, to other nodes | 360 | 229 |
| spans and beats | 336 | 314 |

A loop asked 19 times a second, where it had asked 81 times. That no longer grows with each group. The starved regions sent few early messages, so this run says nothing of the notices.

The benchmark with standbys and six groups ran once on both commits side by side, on a machine that was starved too: a commit took 39 ms, and 35% of calls were on time in both.

| for each call | before | after |
| --- | --- | --- |
| socket writes | 0.780 | 0.704 |
| wake-ups | 2.23 | 2.14 |
| syncs | 0.131 | 0.127 |
| µs | 250 | 247 |

So a tenth of the socket writes went, and the gain in CPU is within the noise at that size. No run has had twelve groups.

## What is left

An early message still costs a request, an answer and a notice for each group that it needs. The gain of [P-17](bugs/P-17-standbys-make-a-task-run-out-of-time.md) rests on that.
