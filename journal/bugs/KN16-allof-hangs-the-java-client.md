# KN16. A wait through `allOf` on its own thread hung the Java client

**Fixed.**

**Found by** A trial as a new user would.

**Showed** A continuation waited for calls through `CompletableFuture.allOf`, and the client never answered again.

**Cause** The continuation runs on the thread that must bring the answers, and the JDK's future cannot refuse such a wait.

**Fix** `DeadlockBreaker` watches that thread. It first fails the calls that the stuck continuation made itself. If the same wait has lasted 2 s, it fails every call that is open, as in doubt.

**Cost** Each call's future is in a concurrent set until it ends; that was not measured. A continuation that waits over 2 s for a future of its own now fails the open calls too, which it used to delay.

**Test** `DeadlockBreakerTest`.
