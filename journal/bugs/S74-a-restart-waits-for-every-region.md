# S74. A region that restarts while any one other is down confirms nothing

**Shows** One region of three, or of five, is down. Another loses power and comes back on its own disks. It serves tentative calls, and confirms nothing until the first is back or declared lost, or it is given `tern vouch`.
Before [S43](S43-the-witness-is-not-heard.md) that took a cut from all the others. The five promises hold, but not that a cut-off region can restart and serve.

| while another region is down | does the region wait? |
| --- | --- |
| One node of several restarts, or each in turn as in an upgrade | No, unless there are only two and they keep the store ([S190](S190-two-nodes-restart-in-turn.md)) |
| Its store is away for a time, or one zone of three is lost | No |
| Any of its hosts are paused, or its own network fails, and all come back | No ([S73](S73-a-short-outage-counted-as-a-restart.md)) |
| It loses power, or its only node restarts, even for an upgrade | **Yes** |
| Most of its nodes die at once, or one dies while all the others are paused, out of touch, or [without the store](S110-most-hosts-without-the-store.md) | **It may**, for each shard that is opened afterwards |

`AbsentRegionTest` shows the first three rows. The last is by reading.

**Cause** The region that is down may have been handed an actor just before, and the disks may be from before that.

**Why it stays** With three regions there is a choice of two among these: two regions move actors without the third, a region restarts without one of the others, and no actor forks.
`UnheardWitnessTest.norOneBesideARegionThatHasBeenAwayFromBoth` moves an actor, and restarts on old disks. The case after it restarts on the latest, and nothing that the west can hear or read tells it which it is.

**Left to try** That is no proof that the wait must stay. A handover could wait until W other regions have stored its mark, and a restart for all but W-1. With W = 2, five regions would bear one that is down in both.
With three, moves and leaves would stop while one is down, which may well be the smaller evil. It needs a mark that is acknowledged once it is durable, and a rule for joins, leaves and losses. Nothing of it has been built.

**Test** `UnheardWitnessTest.aRegionThatRestartsOnItsOwnDisksConfirmsThoughOneOfTwoOthersIsAway` is expected to fail. It stands for what two older cases asked in passing:
`EmptyDisksIT.aDirectoryThatWaitsForACutOffRegion…` and `SecondLifeTest.aTaskIsNotRunAgain…` failed on the wait, and now give `tern vouch`. All their assertions are kept.

**Checked** Someone who did not write it checked the change to `EmptyDisksIT`, by reading. Its limits, faults and old assertions are unchanged, and it now also demands the refusal and its reason. The actor is single-instance, so promise 2 allows that refusal.
It is not as strict in one thing: the region no longer has to answer unaided. Nor was the old demand wrong in itself. It cannot be met together with moves that go on while a third region is down, as the two simulated cases show, but a Tern that stopped such moves could meet it.
So the test follows a choice between two costs, and this bug stays open for it. Its run also differs from the simulated one, in that the restarted region was in touch with the third until it died. Only a rule that trusts clocks could use that.

**Found by** A reviewer who was trying to break the fix of [S43](S43-the-witness-is-not-heard.md).
