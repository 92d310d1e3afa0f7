# X1001. Some of an actor's trouble is still unbounded

**Partly fixed.** The name of each actor that waits at rest stays in memory, at some 200 bytes. A damaged row still fails its shard when a restore, or the refilling of the directory, reads every row.

**Found by** Reading, while X902 was mended.

**Showed** 240 actors of 100 KB with a letter for a cut-off region, or under a trade's hold, took 28 MB on a host that had 4. One damaged row failed its shard at every load.
A `jwks_uri` that dripped its body was never asked again.

**Cause** An actor stayed awake for as long as anything of it was undelivered, and each delivery under way pinned it. A load let its exception end the epoch. The fetch timed only each read.

**Fix**

- Such actors count in a `WaitingRoom`. All that they wait with is in their headers, so beyond it they rest like any other, and `PutAwayActors` gives them turns as the room allows.
  An answer that finds its actor at rest is dropped, as after a crash. A turn lasts 3 s and until every receiver has been tried, so that no link is too slow and no receiver is starved.
- An activation whose row cannot be read refuses its calls, passes over its alarms, and saves nothing. An export or a feed asks for it by name, and is told why not.
- A fetch has 6 s in all.

**Cost** Beyond an eighth of a loop's memory, letters and trades wait for their turn after a cut has healed, and each turn may be a load.
A real node of 256 MiB took 2,000 senders of 200 KB in a cut, and afterwards delivered for 35 of them a second.

**Test** `WaitingBudgetTest`, `DamagedHeaderTest` and `LoginKeysTest#aFetchWhoseAnswerDripsIsGivenUpAndMadeAgain`.

**Test of what is left** `DamagedSurvivorTest#aDamagedRowDoesNotFailItsShard` is marked as expected to fail. It shows the restore, and neither the refilling nor the names in memory.
