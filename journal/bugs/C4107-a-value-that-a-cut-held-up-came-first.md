# C4107. A value that a cut had held up was a new watch's first

**Fixed.**

**Found by** A test from outside of the fix of [C4004](C4004-a-new-watch-was-given-a-value-from-before-a-cut.md).

**Showed** A player began to watch just before a cut of 30 s healed. His first value was 29 s old, and the right one came 80 ms later.

**Cause** The push of the cut's first change waited on the link, and counted as fresh when it arrived.

**Fix** A host gives a new watch a value only if a query of its own has succeeded in the last 5 s. Each push also repeats when its client asked for it, and the client gives a newcomer only a value that it asked for at most 5 s before he came.

To rename a silent watch when a newcomer joins needs no new field, and passes the test. But a held push that arrives just before the newcomer would still count as fresh.

**Cost** A new watcher of an actor abroad gets nothing while the host's queries of it fail, even if pushes arrive.

**Test** `WatchTest#norOneThatTheCutHeldUp` fails without the fix. So does `#evenIfItWasHeldUpOnItsWayToTheClient`.
