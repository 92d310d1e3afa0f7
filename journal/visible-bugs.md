# Making a bug in an actor visible

**The problem.** Six hundred calls that threw `NullPointerException` left no log line and no metric, and `tern status` said that all
was well. The only one who saw the exception was the player, who got its text as the reason for a rejection.

**One place.** Each host has an `ActorFailures`. Whoever catches an exception from an actor's code hands it over, and gets back the
reason to give the caller. It is called only on a failure, so a good call pays nothing for it.

**The reference** in that reason is a hash of the type, the method and the exception's class. A random number for each failure would
have named one log line exactly, but a reason is part of a verdict, and most failures have no line of their own once the log is
limited. A hash of the stack would differ between hosts. So two bugs in one method that throw the same class share a reference. They
still get a line each, because the limit goes by the top of the stack as well.

**Counting once.** A copy's run and a repeated run are logged but not counted. They are logged because a copy may throw on a
tentative state that its sequencer never has, and the player's reference must still lead somewhere. The count is in memory, so an
update that is ordered again after a failover is counted again. Each method's series appears at its first failure, which
Prometheus does not see as an increase, so the alert uses a sum that is there from the start.

**The compiler.** The other source checks go by names, because bodies have no types while a processor runs. That would refuse
`lobby.join()`, which is a likely name for an update in a game. `BlockingCheck` therefore listens for the end of the compiler's
analysis, and has the types. Its first version crashed the compiler on an array's `clone()`, whose owner is no real class. The sample
game showed that.

**The test kit.** An interrupt ends neither a `join()` nor a spin, so no watchdog could free the test's own thread. The simulation runs
on another thread instead, and is abandoned if one step does not end. An exception is shown but does not fail the test, since a test may
provoke one to see the state undone.
