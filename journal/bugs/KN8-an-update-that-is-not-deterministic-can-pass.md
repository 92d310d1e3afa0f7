# KN8. An update that is not deterministic can pass both the compiler and the test kit

**Open.**

**Found by** A reading of the project's own records.

**Showed** An update that is not deterministic can pass both the compiler and the test kit, and then gives other results when it is run again.

**Takes** plain use, with a bug in the game. **Evidence** reading.

**Left to try** None named.

**Test** None.
