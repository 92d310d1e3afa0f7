# X6. A burst of watches with large results ended a node

**Showed.** 300 watches of 2 MiB each, sent at once, filled the heap. The budget was 32 MiB.

**Cause.** All were let in before the first had a value, and a value was kept whatever the budget said. The gateway kept each again, with no bound.

**Fix.** A result is charged as soon as it exists. Once the budget is exceeded by a quarter, a watch whose value grows, or is its first, ends as refused. A gateway's loop bounds the values that it keeps in the same way, at a sixteenth of the heap.

**Test.** `GreedyWatchesTest.watchesThatWereAllLetInAtOnceCannotKeepAnyAmountOfValues` and `aCallerThatServesOthersKeepsABoundedAmountOfValues`. Both fail without the fix.
The first case still ended the node after a first fix, which judged a value only when it was published: a cold copy gives all its results in one turn, before that.
`valuesThatAColdCopyGivesInOneTurnAreCountedBeforeTheyArePublished` failed on that fix. Now the first case gives 20 values and 280 refusals, and the live heap grows by 170 MiB,
of which the two budgets explain 80. We did not look into the rest.

**Cost.** While a budget is overdrawn, an honest watch whose value grows may be ended too, and its client must watch again.

**Attacked.** By reading: no way to keep a value uncounted was found. Note what the cost means: where a query can give large results, one player can overdraw a loop's budget and keep it so. Others' open watches then end when their values grow by a byte, and new ones are refused. That was so, and is [L30](L30-large-watched-values-keep-small-ones-out.md).

**Found by** The reviewers of `675720e5`.
