# KN16. A wait through `allOf` on its own thread hangs the Java client

**Partly fixed.**

**Found by** A trial as a new user would.

**Showed** The JDK's future cannot refuse such a wait. `DeadlockBreaker` now fails the calls that the stuck continuation made itself. A wait for calls that were made elsewhere still hangs.

**Left to try** [Complete futures on other threads](../second-trial.md), or fail every open future.

**Test** `DeadlockBreakerTest` shows the part that is fixed. The rest has none.
