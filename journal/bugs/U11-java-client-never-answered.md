# U11. The Java client never answered after a null key, or an observer that threw

**Showed.** A call with a null key had no answer. Once an `AttemptObserver` had thrown, no call of that client timed out
again.

**Cause.** Both threw on the client's loop, which only logs. The observer did so inside `RequestTracker.tick`, before the next tick
was scheduled.

**Fix.** `Request` throws for null on the caller's thread. The observer is guarded as a listener is, and the next tick is
scheduled whatever is thrown.

**Test.** `CallerTest.aCallWithNoKey…` and `deadlinesOutliveAnObserverThatThrows` failed without the fix. The script that
showed it passes.

**Cost.** None.

**Attacked.** By reading. Nothing was found.

**Found by** The reviewers of `675720e5`.
