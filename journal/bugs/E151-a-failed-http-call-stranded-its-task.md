# E151. A task that caught a failure of an HTTP client stayed half done

**Showed** A task made a debit, caught a refused connection of `java.net.http`, and began a refund that a cut delayed. Once the bank was back, each retry called it again, succeeded, and was in doubt. The refund never came.

**Found by** a tester, on real processes.

**Cause** Since [E130](E130-a-constant-exception-was-copied.md)'s fix, an exception is logged only if the work made it and its causes. The client makes the cause on a thread of its own.

**Fix** An exception whose stack trace has only the JDK's code is logged too. No code of the game made it, so none knows it by its identity.

**What is left** A cause that a library's client made on its own thread looks just like one that a service keeps in a field. Such work is still done again, and the task stays in doubt if it then ends otherwise.
To tell the code a copy after the work has succeeded would confirm a refund of what the bank has just taken, so that was not done. Catch the failure within the work, and throw a new exception with no cause.

**Test** `BlockingReplayTest#andOneWhoseCauseAThreadOfTheJdkMade` fails without the fix, and the tester's script passed afterwards. `#andOneWhoseCauseAThreadOfALibraryMade` is expected to fail.

**Cost** None.

**Attacked on real processes** Work failed in `java.net.http` by a reset, a refusal, a timeout, `sendAsync` and `orTimeout`, and a cut delayed the task's next update. Once the service was well again, all five retries ended as a run with no cut does, and none called the service again.
