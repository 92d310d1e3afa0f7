# D222. After an upgrade of Tern, a new task was not recorded, so its parameter could grow

**Showed** A cluster was upgraded from disk format 5. One build added a task, and the next gave that task's record another component. Both were admitted, so an older call would have been given a zero.

**Found by** reading, in a review of [K11](K11-old-caller-erased-a-component.md).

**Cause** That release's fingerprints leave tasks out. So a build that changed only tasks was taken for that release's build coming back, and its schema was not recorded.

**Fix** A build that an earlier release could not tell from the latest schema counts as new.

**Test** `OlderCallTest#soItIsInATaskThatWasAddedSince`, which failed before.
