# N36. A task waited, unlisted, for a callee that could never end

**Fixed.**

**Found by** A review of the code of tasks.

**Showed** An accepted loss took the end of a task that another awaited. The callee was in doubt for good. Its caller asked again for ever, and `tern tasks` did not list it.

**Cause** `UnfinishedTaskAnswers.causedBy` took that answer for a passing fault. So it did the answer of a callee that a restore had outdated.

**Fix** Both are passed on, as a callee's other lasting doubts are, and the caller is listed with that reason.

**Cost** None.

**Test** `LostChildTaskTest#oneWhoseCalleeHasLostOnlyItsEndIsListedForThat`.
