# KN39. `tern up --postgres` is sometimes not ready on a busy machine

**Open.**

**Found by** A reading of the project's own records.

**Showed** `tern up --postgres` was not ready in 3 of 10 starts on a busy machine; not traced.

**Takes** plain use. **Evidence** real.

**Left to try** Trace it.

**Test** None.
