# C4005. A wait through a pool's future hung the Java client

**Fixed.**

**Found by** A test of the clients from outside.

**Showed** A continuation waited for a pool's task that joined a call. No call was ever answered again.

**Cause** [KN16](KN16-allof-hangs-the-java-client.md)'s fix knew only waits for a `CompletableFuture`.

**Fix** `DeadlockBreaker` takes any wait or sleep of the client's thread for one, if a task that it has queued there has not run meanwhile, and the thread has ended no call.

**Cost** A listener that sleeps or waits for over 2 s now fails the open calls as in doubt, which it used to delay.

**Test** `DeadlockBreakerTest#aWaitThroughAPoolsFutureFailsThePoolsCall` fails without the fix. So did `#aLoopOfSleepsIsAWaitToo`, after a first fix that left sleeps out (C4104), and `#briefSleepsInManyContinuationsDoNotAddUp`, after a second that added them up (O4302).

**Later** A key whose call was failed so was not noted as in doubt, if its real answer came after all. A repeat with an expired token then read as not applied, and one after 15 minutes was a new call.
Now every key that is under way at such a failure is noted. `InDoubtKeysTest#aKeyIsInDoubtIfItsFutureWasFailedForADeadlockThoughAnAnswerCame` tests that.
