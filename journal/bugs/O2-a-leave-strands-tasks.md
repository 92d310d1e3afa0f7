# O2. A leave or a move left tasks half done for good

**Showed** While a region left, with no fault, 37 of 100 tasks charged their player and never updated the lobby. Every retry said that it could not safely repeat an update.
A mere move of the actor did the same to a task that awaited a verdict.

**Cause** An update of a multi-instance actor has its id in the region whose copy took it. A run in any other region gave the update up, even at the heir, which holds those ids.

**Fix** Such an update is always repeated through the region that may have taken it, or that region's successor. If that is another region, `TaskUpdateRelay` has the same shard there make the call.
Only a lost region strands it. At first an update that had only been refused was made where the task now ran. Seed 419 then showed it in another region's view than it was first sent to, so it keeps its region too.

**Test** `MovedTaskTest#aLeaveLeavesNoTaskHalfDoneForGood`, the first case, which now finishes every task, and `TaskReplayTest#aTaskThatAwaitsAVerdictGoesOnAfterItsActorHasMoved`. Both fail without the fix.
The seeds' `TasksFinish` no longer excuses tasks that call a multi-instance actor.

**Cost** Two new messages between shards, so wire format 4. A retry after a move needs the earlier region within reach, and is in doubt until it is.

**Attacked** A simulated leave that one shard holds up found [E33](E33-a-nested-task-runs-again-at-the-heir.md). By reading, a relay that lay in a paused host is refused, as a call is.

**Found by** The reviewers of `675720e5`.
