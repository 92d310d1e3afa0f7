# N16. Far regions accept updates without bound while the sequencer's verdicts wait for its standby

**Fixed.**

**Found by** [the lobby at full size](../full-size-lobby.md).

**Showed** While the home's gate was shut, after a cut and again in a stampede, far regions accepted up to 300,000 updates a second each, and were never slowed.

**Cause** `BacklogThrottle` never begins while the sequencer is silent, and all that the sequencer said waited at the gate. And it went by the age of the oldest update alone, which a surge does not raise.

**Fix** `WorkSignal` sends `AtWork` past the gate while a holder advances. While a cut's age is forgiven, a backlog's size counts too. [The reasons](../pruned-runs.md#what-tells-no-order-does-not-wait).

**Cost** Two small messages a second to each region with a backlog. If the gate stays shut for over some 15 s while a holder catches up, those regions refuse the actor's updates until verdicts come. A holder that takes under 1 MiB in 1.5 s counts as standing still.

**Test** `HotActorAfterCutTest#theBacklogStopsGrowingWhileAHolderAdvances`, which fails without the signal, and `#holdersThatTakeNothingHaveNoUpdateRefused`. `BacklogThrottleTest` has the surge.
