# L8. Waking many large actors at once ends a node

**Showed** 800 stored actors of 2 MB each get a small query at the same moment, as after a failover. A node with 1 GiB of heap dies.

**Cause** Nothing bounds loads by bytes. `LoadQueue` counts only those of a takeover, whatever their size.

**Fix** A size is known only once it is read, so the bound is in the stores. A replica reads no more for a caller while 8 MiB of answers wait to be sent to it, and PostgreSQL's rounds are bounded by [D9](D9-large-loads-stop-postgres-reads.md).
A host now makes room after each read. Before, it evicted only when a call came, or once a second, so a burst's loads all landed on the shelf.
A sibling: a small update keeps a large actor decoded until its commit, which a slow store lets pile up. `LargeUpdates` charges those to a quarter of the host's memory, at least 64 MiB, and refuses more.

**Test** `HostMemoryTest.largeActorsThatAreLoadedAtOnceMakeRoomForEachOther` and `smallUpdatesWakeOnlySoManyLargeActorsAtATime`. The replica's bound has no test of its own. Both tests fail without the fix.
The first case, rerun: the node lived through eight bursts.

**Cost** A burst of updates of many large actors is partly refused as overloaded. A load whose callers have gone is still carried out: on a very busy machine, the bursts of the next 15 s were refused whole.

**Attacked** By reading only. No way was found to keep a charge after its actor has gone, or to refuse a call that has run.

**Found by** The reviewers of `675720e5`.
