# S131. Two sets of witnesses that shared no node missed a late standby

**Showed** Three of five nodes were down. The other two confirmed an update, and died with the primary. The three started on a standby that lacked it, and confirmed old state until one of the two was back.
So it was whenever none of the nodes that saved a mark was among those that answered: with two and two of four, or with new nodes in the place of old ones.

**Found by** A developer, while mending [S130](S130-a-lone-node-spoke-for-the-database.md), in the simulator.

**Cause** "Most" was counted among the nodes of the moment. Two were enough once the rest had been dropped.

**Fix** Each shard of a database stores the names of its witnesses: five if the region has five nodes, or else three. It confirms nothing without most of those, whoever is a member now.
The batch that changes the names must be saved by most of the old set and most of the new. So whatever moment the database goes back to, most of the set that it then names hold a later mark, if anything later was confirmed, unless an operator has struck them off.
A witness that is away keeps its place until another node can take it. S130's rule for a lone node follows from this, and its code is gone.

`tern vouch` strikes the absent from a set that has too few left. The node that is told passes the word to every host, and it holds until a node comes or goes.

**What no design can mend** is [K7](K7-disks-that-go-back-together.md)'s: a copy from before a shard first stored its names, met by nodes none of which has ever held a mark. That is a new region, to the bit.

**Test** `DatabaseGoesBackTest.whatTwoOfFiveConfirmedIsMissedByTheOtherThree` was expected to fail, and passes. `WitnessSetTest.nodesLostOneByOne…` failed before, with 4, 5 and 7 nodes.
Its other cases show that a region serves on without a zone, and that one word reaches every host. Its last draws crashes, drains, pauses and a copy from a seed.

**Cost** **With PostgreSQL, a region that loses most of its witnesses at once confirms nothing** until enough are back, or it is given `tern vouch`. That is two of three, or three of five, however many other nodes run, and even if they were drained.
Nodes that go a few seconds apart cost nothing, down to two. Each change of the set writes two small batches in every shard. A standby that lacks only those stops the region too.

**Attacked** On real processes, three of five nodes were lost one by one, and the other two confirmed updates and died with the primary. The three confirmed nothing on a late standby, and the region stopped once one of the two was back. Under load, a rolling restart, an emptied disk, growing to five, two drains and a cold start lost nothing. But three that `tern vouch` had struck off, and that returned alone on a standby from before that word, confirmed old state in both of two runs. That is [S164](S164-witnesses-that-were-struck-off-return.md).

**Test of what is left** `DatabaseGoesBackTest#aRegionOfTwoGoesOnWhileOneOfThemIsDown` is expected to fail.

**Since then** `tern vouch` [has been removed](../remedies.md).
