# C4202. An endless timeout ended TypeScript's calls at once

**Fixed.**

**Found by** Reading, in a test of the clients from outside.

**Showed** With `timeoutMs: Infinity`, or any over 24 days, each call failed after a millisecond.

**Cause** `setTimeout` fires at once if its delay is too long.

**Fix** The delay is at most the longest that it takes.

**Cost** None.

**Test** "an endless timeout does not end a call at once" in `scripted.test.ts` fails without the fix.
