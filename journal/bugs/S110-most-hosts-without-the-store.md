# S110. Hosts that had been cut off together from the store vouched for it

**Showed** Two hosts of three were cut off from the store and the third, for any length of time. The third went on alone, and handed an actor east. It died, the store went back, and the east was cut off.
The two then reached the store, and confirmed an update of the old actor, which lived twice.

**Found by** a developer, while mending [S71](S71-a-host-dropped-for-a-moment.md).

**Cause** The two were most of the region, so they kept each other in touch, and had no cause for doubt. All that they saw was the death of one host.

**Fix** A coordinator says how long ago the store last showed it to be in office. At 4 s, every host doubts its word, and [calls the roll](S72-two-sleepers-vouched-for-each-other.md).
Hosts that drop most of their region hand no actor over for 4.4 s.

**Test** `UnheardWitnessTest.norTwoThatWereCutOffTogetherFromTheStore`, which failed without it.

**Cost** If a node dies while the store has been away for over 4 s, the region counts as restarted. That [matters only while another region is out of reach](S74-a-restart-waits-for-every-region.md). `CoordinatorInfo` has one more field.

**Attacked on real processes** Only a near case, once, with PostgreSQL: the two hosts were paused, and not cut off. The third handed an actor east and was killed, the tables were put back, and the east was cut off.
The two confirmed nothing for 20 s, and stopped once the east answered. The doubt after 4 s without the store was not tried by itself. A cluster of one region has no such doubt: see [K8](K8-postgres-goes-back.md).

**Since** This fix is gone. Hosts no longer vouch for Tern's own store, which says when it has had a [cold start](../cold-start.md), and beside a database one node of three can hand nothing over. The test still passes.
