# E91. Leaking letters that run on several nodes at once end more than one

Open.

**Showed** On real processes of 384 MiB, one player's burst of 30 letters that fill a static field ended two nodes of three, also on `5699c756`. The audit allows such code one node.

**Cause** Each node begins its first such letter before any has been stopped, and one or two of them can fill a small heap.

**Attempt** [E90](E90-a-burst-of-leaking-letters-ends-every-node.md)'s ban ends the burst, but no ban can come before the first stop. What is left needs a leak that costs no node, which is [E24](E24-a-static-leak-names-nobody.md).
To run only one of a player's letters at a time in a whole region was not tried.

**Test** `BannedLettersTest#norOnSeveralAtOnce` is expected to fail.

**Found by** A reviewer who was trying to break a neighbouring fix.
