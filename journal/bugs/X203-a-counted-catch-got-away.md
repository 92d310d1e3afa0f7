# X203. The sample game said that a catch got away, and then counted it

**Showed** With the answers from its node lost for ten seconds, the page said "That one got away". The catch had been applied, and the score then showed it. The message also stayed through later catches.
In a region that was cut off, the others' scores froze with no sign.

**Cause** The page treated every failure alike, though *in doubt* says that the update may have been applied.

**Fix** Its client repeats a catch under the same key for ten minutes, and the page says that it is still trying. Only a catch that was certainly not applied got away.
A read of the latest view every two seconds tells the page when its scores may be stale.

**Test** The two Chromium cases of `cluster.test.ts`.
