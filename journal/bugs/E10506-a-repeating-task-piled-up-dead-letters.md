# E10506. A repeating task piled up dead letters

**Fixed.**

**Found by** a season of a game, played from outside on real processes.

**Showed** A reminder that repeats started a task that throws. Twenty firings left twenty dead letters, where an update leaves one.

**Cause** The limit was where a reminder fires, and a task fails later, in another place.

**Fix** A letter says that it is a firing of a series, and `OutgoingLetters.rejected` alone applies the limit. Any other letter to the same task is still kept.

**Cost** One flag in a byte that was stored already.

**Test** `BegunTasksTest#aSeriesOfTasksThatFailLeavesOneDeadLetterAndOtherLettersOneEach`.
