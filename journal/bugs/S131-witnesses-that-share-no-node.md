# S131. Two sets of witnesses that share no node can miss a late standby

**Shows** Three of five nodes are down. The other two confirm an update, and die with the primary. The three start on a standby that lacks it, and confirm old state until one of the two is back.
So it is whenever none of the nodes that saved a mark is among those that answer: with two and two of four, or with new nodes in the place of old ones.

**Found by** A developer, while mending [S130](S130-a-lone-node-spoke-for-the-database.md), in the simulator.

**Cause** Two nodes are enough once the rest have been dropped. That is most only of three.

**What was weighed** To count against the most nodes that the region has ever had would stop a region of three at its first crash, if it had once had four. It would not cover new nodes either.
No other fix has been tried. The lead is to keep the witnesses' names with each shard's mark, and to change them only with most of the old set and most of the new.

By reading, [S132](S132-a-host-that-slept-read-an-old-database.md) leaves a little too. A host that was away for under 1.8 s does not ask again, though it can be replaced after 0.8 s.
Its successor's commit and the database's failover would both have to fall between the two.

**Test** `DatabaseGoesBackTest.whatTwoOfFiveConfirmedIsMissedByTheOtherThree` is expected to fail.
