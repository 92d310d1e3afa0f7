# E15. A stop skipped a `finally` block that calls the game's own code

**Showed** A run took from a pool, and was stopped in `sleep` or in a regular expression. Its `finally` did not give back. A sound call of another actor then
waited for the pool, and was rejected.

**Cause** The time to clean up began when a check threw. For a run that was stopped in the JDK, that check was at the entry of the method that would give back.

**Fix** Each woven handler says that the run is unwinding. From then, checks pass 10,000 times or for 30 ms of the thread's own time, and no force is used. A run gets that once for what the interrupt caused, and once for the stop itself.

**Test** `WatchdogTest#aStoppedRunGivesBackWhatItHolds` fails without the fix, for a sleep, a regular expression and a lock. On real processes both pools were given back.

**Cost** Code that catches everything goes on for up to 30 ms longer. A run that is stopped for memory still gets no time to clean up.

**Attacked** By reading, and with recursion: its check in handlers had a part in [E50](E50-a-check-in-a-handler-overflows-for-ever.md).

**Found by** The reviewers of `675720e5`.

**Test of what is left** `WatchdogTest#soDoesOneThatIsStoppedForMemory` is marked as expected to fail. The pool stays empty.
