# KN9. A replaced site shows old views until it hears of its promotion

**Open.**

**Found by** A reading of the project's own records.

**Showed** A replaced site shows its old views, and gives tentative answers that never get a verdict there, until it hears of the promotion; the seeds excuse stale views for some seconds after that too (promises 3 and 5).

**Takes** several faults. **Evidence** sim.

**Left to try** None named.

**Test** `./tern sim --kind standbys` (excuses it).
