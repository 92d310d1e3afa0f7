# KN25. In a cut-off region a sound update is refused with "a run of this actor's code was just stopped"

**Open.**

**Found by** A reading of the project's own records.

**Showed** In a cut-off region a sound update is refused with "a run of this actor's code was just stopped" (promise 5; R5.a in runs 11, 13 and 14); the cause was never looked for.

**Takes** one fault, and a spinning update. **Evidence** real.

**Left to try** Trace it.

**Test** `./tern promises runaway`.
