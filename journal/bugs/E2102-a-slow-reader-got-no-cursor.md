# E2102. A pipe's slow reader never got a cursor

**Fixed.**

**Found by** A test of recent fixes from outside.

**Showed** A nightly job whose reader took 25 ms a line was given every actor again each night.

**Cause** The fix of WD5 waited 10 s in all for the pipe to empty.

**Fix** It waits for as long as the reader takes something each minute.

**Test** `FollowIT#whatItTookIsNot`.
