# B8003. A cleared actor uses event numbers again

**Fixed.**

**Found by** A scripted attack on `context.clear()`, in the simulator.

**Showed** With no fault, an actor publishes event 1 and is cleared. If its next update shares that commit, the event that it publishes is number 1 too. A follower that starts from its saved 1 takes the new event for one that it has seen.

**Cause** The floor of events rises in `ActorEffects.take`, when the commit's state is saved. The updates that ran between the clearing and the save had the old floor.

**Fix** The floor rises in the turn that clears. That turn also takes a checkpoint, of four bytes, so no redo has to find the old floor again.

**Test** `ClearedEventsTest`, and `ScoredRounds` in the seeds of `--kind backups`.
