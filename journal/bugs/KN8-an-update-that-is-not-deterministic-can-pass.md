# KN8. An update that is not deterministic can pass both the compiler and the test kit

**Closed,** as a [stated limit](../../docs/limits.md#shape-the-games-code).

**Found by** A reading of the project's own records.

**Showed** An update that is not deterministic can pass both the compiler and the test kit, and then gives other results when it is run again.

**Takes** plain use, with a bug in the game. **Evidence** reading.

**Why it is left** No check can decide of all code whether a clock or a die reaches its result, and libraries read both harmlessly, for logs and hashing. A confirmed update is run for good only once, so only a tentative answer can differ.

**Test** `UnreportedChanceTest` shows what the compiler sees, and what it does not.
