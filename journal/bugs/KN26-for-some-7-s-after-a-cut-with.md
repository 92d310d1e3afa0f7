# KN26. For some 7 s after a cut with large states heals, about 1.3% of bystanders' calls are not served

**Open.**

**Found by** A reading of the project's own records.

**Showed** For some 7 s after a cut with large states heals, about 1.3% of bystanders' calls are not served (R38 in runs 11 and 13); the cause is unknown.

**Takes** one fault. **Evidence** real.

**Left to try** Trace it, on a machine with cores to spare. One run on four, which were saturated for 133 of 142 s, failed 9% of bystanders with no fault at all, and so could not tell.

**Test** `./tern promises large` (now and then).
