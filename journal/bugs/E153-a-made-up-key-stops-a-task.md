# E153. A task that updates a key of a region which never joined stays half done

**Showed** A task made a debit and credited `~9~bob`, in a cluster with no region 9. Every retry was in doubt, so its refund never ran. A letter to that key gets its `orElse`.

**Found by** a tester, on real processes.

**Cause** The update is refused for ever, and a task's code is never told of a refusal.

**Fix** Not tried. The answer, *in doubt*, is true. The directory can say that the region has not joined, as it does for letters. But it may join next, and an attempt of an earlier run that is still under way would then be applied beside the refund. A fix must fence that attempt first.
Until then, query a key that a player has named before the first update, or send a letter.

**Test** `HalfDoneTaskTest#aTaskIsToldThatAKeyNamesNoRegion` is expected to fail.
