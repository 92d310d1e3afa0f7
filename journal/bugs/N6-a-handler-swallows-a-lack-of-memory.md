# N6. A task's handler swallowed the error that should have stopped it

**Fixed.**

**Found by** A review of [the heap's guard](../heap.md).

**Showed** A stage ran out of memory, and an `exceptionally` or a `handle` recovered. The task went on from something that another host would not meet.

**Cause** Only `catch` blocks were woven to look at what they caught, and a future catches inside the JDK.

**Fix** `CheckWeaver` wraps the handler of `exceptionally`, `exceptionallyCompose` and `handle` in the same check.

**Cost** One small object for each such call.

**Test** `WovenLibraryTest#noHandlerSwallowsALackOfMemory`.
