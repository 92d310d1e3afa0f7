# S74. A region that restarted while any one other was down confirmed nothing

**Showed** One region of five is down. Another loses power and comes back on its own disks. It served tentative calls, and confirmed nothing until the first was back or declared lost, or it was given `tern vouch`.

**Cause** The region that is down may have been handed an actor just before, and the disks may be from before that.

**Fix** With four regions or more, an actor leaves only once a region other than its receiver has saved the mark of that. So two regions know of every handover, and a restart waits for all but one.
[The journal](../cold-start.md#all-regions-but-one) has the rule for joins, leaves and losses, and the cost.

**What stays, as a limit** With three regions there is a choice of two among these: two regions move actors without the third, a region restarts without one of the others, and no actor forks.
`UnheardWitnessTest.norOneBesideARegionThatHasBeenAwayFromBoth` moves an actor, and restarts on old disks. The case after it restarts on the latest, and nothing that the west can hear or read tells it which it is.
Tern keeps the moves, so the region waits. `EmptyDisksIT.aDirectoryThatWaitsForACutOffRegion…` and `SecondLifeTest.aTaskIsNotRunAgain…` give `tern vouch` for that reason.

**Test** `OneRegionAwayTest`, with Tern's own store and with a database. Its first case fails without the fix. The case of three regions was marked as expected to fail, and now demands the wait, and that it ends with the cut.

**Found by** A reviewer who was trying to break the fix of [S43](S43-the-witness-is-not-heard.md).

**Since then** `tern vouch` [has been removed](../remedies.md).
