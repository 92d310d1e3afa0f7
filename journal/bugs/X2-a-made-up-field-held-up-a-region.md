# X2. One argument with a made-up field held up a region's updates of an actor for ten minutes

M6 is the same bug.

**Showed** A player sent an update with a field that no build has, conditional on a version that its copy had not reached. The region's next honest update waited 598 s for its verdict.

**Cause** The view objected to the version before it read the arguments, so the copy journaled what it could not read. The sequencer took that for proof of a newer build, and waited for one.

**Fix** A copy decodes the arguments first, with the generated `ActorType.checkArguments`, whenever the run might end before it reads them: the update is conditional, or the actor is deleted or yet to be created.
It refuses a field that it lacks, as it already did for other updates. The decoding is watched like a run.

**Test** `BacklogAtCopiesTest#anArgumentWithAnUnknownFieldDoesNotHoldUpTheUpdatesBehindIt` failed before, and passes. In the first case, with real processes, the update is now refused, and the next player's is confirmed at once.

**Cost** Those updates have their arguments decoded twice at their copy. Actors must be compiled again to get the check.

**Attacked** By reading only: conditional updates, deleted and new actors, withdrawals and unknown methods. Nothing was found.

**Found by** The reviewers of `675720e5`.
