# D911. After a restore, a surviving voter dropped its part of a confirmed trade

**Fixed.**

**Found by** a test of trades and restores from outside.

**Showed** An auction house's region was lost when a seller had heard a decision and the buyer had not. After the restore the seller had been paid, and the buyer had not paid. Nothing named the buyer.

**Cause** A restored actor is given only its oldest 512 KiB of missed trades, and takes back only the decisions of those. A hold is always of a late trade, so its inquiry was told to drop it.

**Fix** The survivors now also list the actors that have something under way. If such an actor has no record of its own last trade, it may hold its part, and that trade goes to the restored coordinator whatever the limit.
A coordinator keeps at most 512 KiB of open decisions, which bounds these. The survivors are bound to the restore first, so that no held actor moves between two readings.

To have the command tell the voters itself would miss one that is in mid-move, and inquires once the restore has ended. To send every record would overflow the batch that installs the actor.

It costs a restore one more round trip and one scan of the outbox for each shard.

**Test** `RestoredTradesTest#soItDoesIfTheCoordinatorLacksMoreTradesThanItIsGivenAgain`.
