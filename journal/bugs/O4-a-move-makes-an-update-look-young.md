# O4. A move made a task's unanswered update look young, so it was applied twice

**Showed** A task's update was applied unheard. Its actor moved after 12 minutes, and after 24 the update was repeated at a receiver that had forgotten it.

**Cause** `OutcomeStore.inherit` dated every memory that arrived at the present.

**Fix** A handover restates each outcome with its age, and the next shard counts on from that. The time that a page spends on its way is not counted; see [E31](E31-an-outage-makes-an-update-look-young.md).

**Test** `MovedTaskTest#aTaskWhoseActorHasMovedDoesNotRepeatAnUpdateThatItsReceiverHasForgotten`, the first case, failed before and passes.

**Cost** Disk format 4: a memory that has moved has two more fields.

**Attacked** By reading: a page that is sent again, and the horizon of a sequencer's keys. Nothing was found.

**Found by** The reviewers of `675720e5`.
