# KN42. The check of the promises leaves 37 lines unexercised, excuses more under R5.d than it did

**Open.** The list has grown since, and [the last run](../../tests/promises/RESULTS.md) left 46 of 143 lines unexercised.

**Found by** A reading of the project's own records.

**Showed** The check of the promises leaves 37 lines unexercised, excuses more under R5.d than it did, and never promotes one of five regions, loses a second, or restarts an old site that is still cut off; run 11's R6.b and run 13's R37 were not traced.

**Takes** a check. **Evidence** real.

**Left to try** More scenarios.

**Test** `./tern promises`.
