# WC1. Several checks were loosened

**Partly fixed.**

**Found by** A reading of the history of the tests.

**Left**

| id | what is still looser, or unchecked |
| --- | --- |
| WC4 | Failures of R5.a, R5.d, R6.b, R37, R38 and R60 were run again, or left untraced. |
| WC6 | Around a promotion, the check on real nodes drops most lines, and judges little of the feed. |
| WC9 | `TutorialIT` runs with no other cluster beside it, since one failure that was never reproduced. |
| WC10 | `WatchesAdvance` can fail falsely, if a task that was in doubt writes just after the last read. No seed is known to. That hides no bug, but a true failure would look the same. |

**Put back, or replaced**

| id | what was loosened | now |
| --- | --- | --- |
| WC1 | R5.d excused tentative updates that were lost in the second before a power cut. | The excuse is gone, and the check's self-test plants that loss. |
| WC9 | A case no longer lost a commit, and two ran with a copy's pages off. | `UnjournaledKeyTest#andThoughItsCommitHasToBeSentAgain` loses it. `RogueTracksTest` and `ManyVerdictsTest` also run with pages. |
| WC10 | Three planted bugs passed their tests. | Two are [caught again](T4-planted-bugs-that-nothing-catches.md), and the code of the third is gone. |
| WC11 | Once a tentative answer waited for a prompt store, the bounds of `JournalMirrorTest` and `UnjournaledKeyTest` rose from 8 to 20 ms to 140 and 1,040, and syncs of up to 60 ms had none. | Each bound is the wait that [the promises](../../docs/promises.md#what-is-not-promised) name, and the old 8 to 20 ms. That wait is one sync, or 100 ms if the store is late. The old bounds alone cannot hold, since the wait is what keeps such an update through a power cut. |
| WC11 | Two cases of `ManySocketsTest` were skipped if their open call ended first, which the very regressions that they look for would cause. | That call stays open. One case is never skipped. The other is only if its call is refused after the test has stalled for a second. |
| WC11 | `ManyVerdictsTest` no longer saw a dead client's verdicts expire. | It sees them gone after their week. |
| WC11 | `SocketThrottleTest` asked for a pause only after 512 KiB of answers, where the limit is 256. | It tries both sides of the limit. |

A second reading found each of the last four rows at least as strict as what it replaced. Only `ManySocketsTest` runs in real time, and its open call no longer ends of itself.
A stall there can skip one case. To fail one, it must last until a socket's first heartbeat, which takes 20 s or more, as it did before.

**Read again, and kept**

| id | the change | why it stands |
| --- | --- | --- |
| WC7 | `VisibleInTime` excuses a view behind a stalled link. | Promise 4 is for healthy links. The excuse takes a stall of over 3 s in those very seconds, and a view that says it is stale. [Tern's own questions](T200-a-stalled-link-was-judged-healthy.md) added to that stall, and nothing checks how many it asks. |
| WC8 | A healed simulated connection holds any number of messages. | It dropped them for at most 200 ms after the healing, which is what a cut does that lasts 200 ms longer. Cuts still drop them. A real connection refuses only once its queue is full of bytes, and says so. |
| WC9 | The market's audit waits ten minutes more if clocks were stepped and under three nodes are left. | It then checks all that it did. It allows reminders to be that late, which is part of [E60](E60-a-clock-that-stays-wrong.md). |
| WC9 | The seeds' operator obeys a refusal, and a rollback is held only to backups from before the loss. The check of the promises calls no machine without power. Scripted cases of the store get no purges. | The old forms asked for what is not promised, or kept a case from its state. Seeds still purge. |
| WC9 | A class of real processes counts as hung after half an hour. | A hang still fails. |
| WC11 | `TernNodeTest` accepts up to five confirmed answers before one with a receipt. | A verdict may be there first. It checks each of those, and still fails without a receipt. |
| WC11 | Two cases of `JournalMirrorTest` for a host that holds its answers were deleted. | The mirror no longer looks at that. |
| | R24 also judges a receipt that ends in a final doubt, and R116 is new. | Both are stricter. |

[Later ones](../replaced-tests.md#checks-that-are-looser-than-they-were) have a page of their own.

**Left to try** Trace the failures of WC4, and judge the lines of WC6. Repeat `TutorialIT` on busy cores. Have the seeds' last read wait for tasks that are in doubt.

**Test** None.
