# L40. Queues that waited for an upgrade stopped every shared actor of their host

Partly fixed. They can still hold up large updates. `HostMemoryTest#norDoTheyHoldUpALargeUpdateOfAnotherActor` shows that.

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

**Found by** A reviewer who was trying to break the fix of [L6](L6-a-stopped-store-fills-the-heaps.md).
