# E17. A slow load held a loop until it lost its shards

**Mended in part.**

**Showed** One letter left a state whose `@OnLoad` spins. It was stopped up to 18 times before a ban ended it, and 647 other calls failed. A load of 1.2 s was
never stopped, and failed 120.

**Cause** A load or save had 1.6 s, which is longer than a loop may be silent, and a verdict took two such stops in one turn. So the verdict was fenced, and the next owner started again.

**Fix** A state under 256 KiB has the plain limit to load. After a stopped save that took long, `ReplayingRunner` refuses the updates, and seeks the culprit when they come again.

A larger state has 1.6 s only for being read. Time in which its load reads nothing, as in `@OnLoad` or a constructor that spins, counts against the plain limit.

What is left: a load that reads steadily for over 0.6 s, as with thousands of slow constructors, still costs its loop its shards. To stop it would keep a new owner from loading what the last one accepted.
It would have to run beside the loop, which was not tried: every caller of `LiveState` expects the state within its own turn.

**Test** `SlowCallsTest#aLetterThatLeavesAStateWhoseLoadIsStoppedCostsNoShard` and `GuardedTypeTest#onlyALargeStateHasLongerToLoad` fail without the fix. On real processes there were two stops, and all 3,459 other calls were confirmed within 487 ms.
`GuardedTypeTest#aHookThatSpinsOnALargeStateIsStoppedBeforeItsShardsMove` failed before the last step. `#butHoldsItsLoopForNoLongerThanThatMayBeSilent` is expected to fail.

**Cost** A small state whose load takes over 400 ms, or a large one whose `@OnLoad` does, is refused, with its data kept, until `host.run_limit_ms` is raised. An update whose save is stopped is refused once before it is rejected.

**Attacked** By reading. The limit counts only the thread's own time and its waits, so busy cores do not use it up. A slower processor may: a small state that one node loads just in time is refused on another.
The slack for reading was attacked by reading too, which found nothing.

**Found by** The reviewers of `675720e5`.
