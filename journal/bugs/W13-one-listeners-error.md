# W13. A Java listener that threw an `Error` silenced the client's other watches

**Showed.** Of two watches of one query, the first one's listener threw an `AssertionError`. The second was told nothing
more, and neither ended.

**Cause.** The guards around listeners caught only `RuntimeException`.

**Fix.** `TypedWatch` ends its watch with whatever was thrown. `PendingCall.tell` logs all but `OutOfMemoryError` and
`RunStopped`, which a node's own guards must get.

**Test.** `WatchTest.aListenerThatThrowsAnError…` and `CallerTest.deadlinesOutliveAListenerThatThrowsAnError` failed without
the fix. The script that showed it passes.

**Cost.** None.

**Attacked.** By reading. Nothing was found.

**Found by** The reviewers of `675720e5`.
