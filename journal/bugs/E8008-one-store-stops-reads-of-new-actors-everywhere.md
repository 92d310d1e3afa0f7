# E8008. One region's store stops the reads of new shared actors in another

**Open.** It loses nothing, and gives no wrong answer.

**Found by** a scripted simulation of first reads.

**Showed** The east's store was away, and all links were sound. The west was refused 30 of 30 reads of multi-instance actors that no region had ever used, over ten minutes, each after 1.3 s. Keys that the west had minted were served.
So a game that reads a guild before it founds it cannot found one. [The design](../first-read.md) names only the cost for actors that the troubled region has.

**Cause** With no sequencer known, `EmptyViewGuard` needs `Unused` from every region whose hosts answer, and a host with no store cannot say that.

**Fix** A lead: take the directory's word that no region has claimed the name. Or let a host whose store has been away for long say so, and count as cut off.

**Test** `LateReminderTest#aNewSharedActorIsReadWhileAnotherRegionsStoreIsAway`, in [a patch](../unlanded-task-attacks.diff).
