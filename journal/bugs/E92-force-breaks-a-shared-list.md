# E92. Blocking work that was stopped by force left a shared list without some of its elements

Partly fixed. Force still can, 30 s later.
`BlockingRunTest#aStopInItsComparatorLeavesASharedListItsElements` is marked as expected to fail. Its stop comes at a check, since force cannot be aimed, and 50 elements of 200 are lost.

**Showed** Work was sorting a list as its three minutes ended. In 12 tries of 15, with a shorter limit, the list lost elements.

**Cause** [E5](E5-blocking-work-that-spins.md)'s force came at the limit itself, into any call of the JDK that had taken 50 ms, though it was about to end.

**Fix** Work has 30 s more in which to reach a woven check. Force is only for what has met none by then.

**Test** `BlockingRunTest#butASortThatIsUnderWayAtTheLimitMayEnd` fails without the fix.

**Cost** Work that spins in the JDK keeps its carrier for 30 s longer. Force can still break what such work shares with others, and so can a stop at a check in the game's own comparator.

**Attacked** By reading: the interrupt and the stop at a check still come at the limit, and only force waits. Nothing was found. No test has force come after a grace above 0.
