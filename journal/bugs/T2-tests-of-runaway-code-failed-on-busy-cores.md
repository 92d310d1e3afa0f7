# T2. `HeapIT` and `RunawayCodeIT` failed when the cores were busy

**Showed** On five shared cores, `HeapIT` failed three runs of three, and `RunawayCodeIT` two.

**Cause** The tests were wrong. A single call had to come back rejected, though "in doubt" after 1.5 s is a right answer too. The case of the leak allowed for one call in doubt, however many there were.
One more failure was T1, a real bug. Another is unexplained: a port stayed closed for 90 s, and the next cluster overwrote the logs.

**Fix** `RogueCluster.insist` repeats a call that is in doubt, under one key, until it is decided. The verdict, its reason, the actor's count and the nodes' survival are asserted as before.
The leak's upper bound is the number of calls that really were in doubt. Each cluster keeps its logs in a folder of its own.

**Test** Those two classes. No limit, heap size or mischief changed.

**Cost** They no longer demand that a stop is answered within one call's time, and their calls now carry keys.

**Attacked** The replacement also repeated a call that was refused at its first attempt, and then released every ban. That would have passed a node which wrongly refuses an innocent call for a while.
Now the first answer stands unless it leaves the outcome open. Both classes then passed their one run, on eight shared cores.

**Attacked again** With no bound on the answer, nothing noticed a late stop. `WatchdogTest#aSpinIsOverInTimeForItsCallToBeAnswered` has the old 1.5 s, by the time of the thread, and fails if the watchdog waits five times its limit.
`#aWaitIsOverBeforeItsShardsMove` and `#aWaitThatNeedsForceIsOverBeforeItsShardsMove` allow 600 ms of ticks, which they give the watchdog themselves. The second fails if force comes five times later.

**Found by** The reviewers of `675720e5`.
