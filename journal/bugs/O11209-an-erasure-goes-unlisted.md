# O11209. An erasure was not listed if a later one failed

**Fixed.**

**Found by** reading, in a test of the operator's tools from outside.

**Showed** `tern erase` deleted its first actor, failed at the second, and listed neither. A restore into a new cluster would have brought the first back.

**Cause** The list was written after the last actor of a round.

**Fix** Each actor is listed as soon as its deletion is confirmed.

**Cost** The list is rewritten once for each actor, and not once for the command.

**Test** `EraseCommandTest#anActorIsListedThoughALaterOneFails`.
