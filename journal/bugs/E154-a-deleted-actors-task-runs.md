# E154. A task of a deleted actor still runs

**Showed** A new task of a deleted actor ran and was confirmed, though the guide says that every call is rejected. Its updates of that actor are rejected.

**Found by** a tester, on real processes.

**Cause** `OwnershipRecord.take` starts a task without looking at the actor.

**Fix** Not tried. A task that began before the deletion must still be able to finish.

**Test** None shows it yet.
