# E15. A stop skips a `finally` block that calls the game's own code

**Shows** A run takes from a pool, and is stopped in `sleep` or in a regular expression. Its `finally` does not give back. A sound call of another actor then
waits for the pool, and is rejected.

**Cause** The first woven check that the run meets is at the entry of the method that would give back, and that check throws.

**Fix** Not tried yet. Let some 10,000 checks pass from when a stopped run is next seen in woven code.

**Test** `./tern bugs E15`.
