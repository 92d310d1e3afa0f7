# KN18. A letter whose receiver stays out of reach is retried for ever and keeps its sender awake

**Open.**

**Found by** A reading of the project's own records.

**Showed** A letter whose receiver stays out of reach is retried for ever and keeps its sender awake; a trade's voter, or an actor in mid-move, is locked for as long as a cut lasts, and `tern status` does not list the voter.

**Takes** one fault. **Evidence** real (moves), reading.

**Left to try** List held actors.

**Test** `MoveBesideACutTest#suchAnActorIsNotLockedForAsLongAsTheCutLasts` is marked as expected to fail. It shows the move, and neither the letter nor the voter.
