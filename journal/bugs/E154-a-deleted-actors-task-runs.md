# E154. A task of a deleted actor still runs

**Showed** A new task of a deleted actor ran and was confirmed, though the guide says that every call is rejected. Its updates of that actor are rejected.

**Found by** a tester, on real processes.

**Cause** `OwnershipRecord.take` starts a task without looking at the actor.

**Fix** A task that has neither a log nor an outcome is rejected if its actor is deleted. One that runs at a copy goes by the copy's confirmed state, and waits for a cold copy as a query does.

**Test** `DeletedActorTaskTest#itsNewTaskIsRejectedThroughEveryRegion` failed before, for both kinds of actor, with and without a key.

**Cost** A task with no key of a multi-instance actor now loads that actor's copy. A copy that is cut off from its sequencer may not know of a deletion.
