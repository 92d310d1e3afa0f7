# X7. A watch that had ended kept its arguments, uncounted

**Showed.** 247 repeats of one invalid `Await` of 1.4 MB ended a node in 6 s.

**Cause.** `StandingQuery.end` gave its bytes back to the budget, but its timers held it for 5 s more. Nothing checked the size of a watch's arguments before the topic was made.

**Fix.** A topic cancels its timers when it ends. An `Await` passes the same check of size as a call ([X1](X1-long-key-stops-commits.md)).

**Test.** `GreedyWatchesTest.aWatchThatHasEndedHoldsNothing` and `argumentsThatAreTooLargeForACallAreSoForAWatch`. Both fail without the fix.
The first case, rerun: the live heap went from 57 to 60 MiB.

**Cost.** None.

**Attacked.** By reading, also as merged with later changes to `StandingQuery`. Nothing found.

**Found by** The reviewers of `675720e5`.
