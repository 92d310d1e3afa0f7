# KN3. A promotion loses the ordinary updates that were not yet shipped

**Open.**

**Found by** A reading of the project's own records.

**Showed** A promotion loses the confirmed ordinary updates that were not yet shipped: under 0.5 s of them, or all since the links failed (0 to 6 in each run).

**Takes** one region destroyed; by design. **Evidence** real.

**Left to try** None; `@Survives` avoids it.

**Test** `./tern promises destroyed` (allows it).
