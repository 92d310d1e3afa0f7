# C4107. A value that a cut had held up was a new watch's first

**Partly fixed.** It still can be if the cut lay between the host and a Java client or gateway that already watched the same query. The latest value follows at once.

**Found by** A test from outside of the fix of [C4004](C4004-a-new-watch-was-given-a-value-from-before-a-cut.md).

**Showed** A player began to watch just before a cut of 30 s healed. His first value was 29 s old, and the right one came 80 ms later.

**Cause** The push of the cut's first change waited on the link, and counted as fresh when it arrived.

**Fix** A host gives a new watch a value only if a query of its own has succeeded in the last 5 s. A client cannot tell a push's age: that would take a new field in the protocol, which was not built.

**Cost** A new watcher of an actor abroad gets nothing while the host's queries of it fail, even if pushes arrive.

**Test** `WatchTest#norOneThatTheCutHeldUp` fails without the fix. `#evenIfItWasHeldUpOnItsWayToTheClient` is expected to fail.
