# KN30. The audit's `secure` failed over 1% of one region's calls with no fault, mostly in the first 10 s, on two builds in a row

**Open.**

**Found by** A reading of the project's own records.

**Showed** The audit's `secure` failed over 1% of one region's calls with no fault, mostly in the first 10 s, on two builds in a row; not traced.

**Takes** plain use, on busy cores. **Evidence** real.

**Left to try** Run it again, and trace it.

**Test** `./tern audit secure`.
