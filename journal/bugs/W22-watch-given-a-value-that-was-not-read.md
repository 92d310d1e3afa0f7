# W22. A TypeScript watch was given `undefined` for a value that its node could not read

**Showed.** A scripted node pushed `in_doubt` with a mark, as `Fanout` does for a result that has no JSON form there. The
listener was told `undefined` at version 0.

**Cause.** `Watching` took anything with a mark for a value.

**Fix.** Only a confirmed or tentative answer is one. Any other ends the watch, here as `InDoubt`.

**Test.** "a watch is given no value that its node could not read" in `scripted.test.ts` failed without the fix.

**Cost.** None.

**Attacked.** By reading only. Nothing was found.

**Found by** A reviewer who was trying to break the fix of [W9](W9-values-changed-on-the-way.md).
