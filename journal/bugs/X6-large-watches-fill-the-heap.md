# X6. A burst of watches with large results ended a node

**Showed.** 300 watches of 2 MiB each, sent at once, filled the heap. The budget was 32 MiB.

**Cause.** All were let in before the first had a value, and a value was kept whatever the budget said. The gateway kept each again, with no bound.

**Fix.** Once the budget is exceeded by a quarter, a watch whose value grows, or is its first, ends as refused. A gateway's loop bounds the values that it keeps in the same way, at a sixteenth of the heap.

**Test.** `GreedyWatchesTest.watchesThatWereAllLetInAtOnceCannotKeepAnyAmountOfValues` and `aCallerThatServesOthersKeepsABoundedAmountOfValues`. Both fail without the fix. RERUN

**Cost.** While a budget is overdrawn, an honest watch whose value grows may be ended too, and its client must watch again.
