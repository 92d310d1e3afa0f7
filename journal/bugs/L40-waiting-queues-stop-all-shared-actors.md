# L40. Queues that waited for an upgrade stopped every shared actor of their host

**Partly fixed.** Queues that wait at a ban, or for room for their letters, can still hold up large updates. Those that wait for an upgrade no longer do.

**Showed** Suspected on reading the fix of [L6](L6-a-stopped-store-fills-the-heaps.md), and then shown in the simulator. 40 actors each had an update of 1 MB that waited for their sequencers' build.
With the store and all links well, none of 200 updates of another actor was confirmed (promise 4).

**Cause** The inboxes share one budget, and past it every batch was dropped. A queue that waits for a build, at a condemned method, or for room for its letters keeps its part for as long as it waits.
By reading, the last could also wait for a receiver whose own batches were dropped.

**Fix** Past the budget, a sequencer still takes batches while it holds under 64 KiB, and the first from each region. Not so while the store is in trouble, or half of the room for unconfirmed writes is used.

**Test** `HostMemoryTest.queuesThatWaitForAnUpgradeKeepNoOtherActorFromBeingConfirmed`, which failed before the fix.

**Cost** While the store is well, the budget may be passed by 64 KiB for each sequencer, and by one batch for each of its regions. That is taken from the idle actors.
Beside such queues, another actor's backlog drains slowly: about that much for each time that it is sent again.

**Attacked** A first batch may be large, and 100 waiting sequencers held 95 MiB against a budget of 32. Past twice the budget, a batch of over 128 KiB is now dropped, and they hold 64.
`HostMemoryTest.norDoTheyTakeMuchMoreThanTwiceTheirBudget…` failed before that. Such a batch, which only a large update fills, then waits until some of those queues move. Smaller ones are still bounded only by the number of sequencers.

**Second fix** Past one and a half times the budget, a queue that finds that it must wait for a build is dropped, and nothing more is taken for it. Its region sends it again, as it would to the next owner.
So half a budget stays for large updates that move. The cost is those repeats. If the upgrade never comes, such an update may be rejected after 20 minutes and not 10.
`HostMemoryTest#norDoTheyHoldUpALargeUpdateOfAnotherActor` failed before, and passes. `#thoseThatFoundNoRoomAreRejected…` shows that the wait still ends.

**Left** A ban is looked at while other batches may be running beside the loop, and a wait for letters stops all of a sequencer's regions. So neither can drop a queue in that way, and it was not tried.
`HostMemoryTest#queuesThatWaitAtABanDoNotHoldUpALargeUpdateOfAnotherActor` is expected to fail. It takes 64 actors that each have a banned update of 1 MB.

**Found by** A reviewer who was trying to break the fix of [L6](L6-a-stopped-store-fills-the-heaps.md).
