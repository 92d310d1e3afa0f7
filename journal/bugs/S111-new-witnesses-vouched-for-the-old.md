# S111. Hosts that took the witnesses' places vouched for what only those had known

**Showed** In a region of 13 nodes an actor moved east. Its host and all five local witnesses then died, the store went back, and the east was cut off. The other hosts confirmed an update of the old actor, which lived twice.

**Found by** a developer, while mending [S71](S71-a-host-dropped-for-a-moment.md).

**Cause** A region counted as restarted only if one assignment lost most of the witnesses. A node that is killed is dropped sooner than one that loses power, so they went a few at a time. Those who followed had been told no mark.

**Fix** Whenever a witness is lost, a host goes on vouching for a shard only if it is a witness itself, and a trusted epoch has told it that shard's mark. For the rest it asks again, and only such a host can answer.

**Test** `NewWitnessTest`. Its first case failed without the fix. The second shows that a region which is cut off still bears the loss of one witness after another.

**Cost** An epoch tells each witness once that it is trusted. After a witness is lost, the other hosts ask those that are left. If the region is cut off, a shard that opens before their answer refuses calls until it comes.

**Attacked on real processes** Once, with seven nodes and PostgreSQL. An actor moved east, and the east was cut off. Two witnesses were killed and three frozen, the tables were put back, and those three were killed.
The node that was asked confirmed nothing for 20 s, and stopped once the east answered. The run did not choose the actor's host, nor show that the five were dropped a few at a time.
