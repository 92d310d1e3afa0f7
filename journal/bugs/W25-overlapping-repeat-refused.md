# W25. A repeat that overlapped its first call was `Refused`, though that call was in doubt

**Showed.** A TypeScript call was sent, and its socket broke. A second call under its key was made before the first had
ended. They ended as `InDoubt` and `Refused`.

**Cause.** U13's fix looked for the key among those in doubt when a call was made.

**Fix.** It looks when the call fails, as the Java client does.

**Test.** "a repeat that was made before the first call ended…" in `scripted.test.ts` failed without the fix.

**Cost.** None.

**Attacked.** By reading only. Nothing was found.

**Found by** A reviewer who was trying to break the fix of [U13](U13-refused-of-an-applied-update.md).
