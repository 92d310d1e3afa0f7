# S71. A host that was dropped for a moment vouched for a store that had gone back

**Showed** One host of three was silent for about a second, and was dropped. An actor moved east without it. Then the other two died, one of them restarted, the store went back, the east was cut off,
and the first host returned, all before it had been silent for 1.5 s. It confirmed an update of the old actor, which lived twice.

**Cause** The host doubted its word only after 1.5 s, but was dropped after 0.84 s, and the assignment that dropped it went back with the store. It then saw the other two leave one at a time, which is no restart.
A short pause and a short cut also did not add up to a cause for doubt.

**Fix** A host doubts its word once its last lease is 1.8 s old, however it spent the time. No actor leaves the region for 2.2 s after a local witness has been dropped (`DroppedWitnesses`).
The wait ends early if that host is a witness again, or its node has started again. There is none for a host that has drained, which says that it will never vouch again.
Meanwhile a request for an actor is not taken up, so the actor is served where it is. A first attempt lacked those three things, and was taken out because calls failed.

The fix rests on clocks that run at about the same rate, and count pauses. With two nodes nothing else can do: to the one that was cut off, the other may just have lost power.

**Test** `UnheardWitnessTest.norOneThatWasDroppedForUnderASecond` is unchanged, and passes. `norOneThatReturnsAsSoonAsThePurseHasMoved` asks for the move until it is made, and failed without the fix.
Two more cases hold what must not wait.

**Cost** After a node is killed or loses power, no actor moves out of its region for 2.2 s more. A call that demands the move may be refused meanwhile, and a leave pauses. `Trust` has two more fields.

**Siblings** [S110](S110-most-hosts-without-the-store.md) and [S111](S111-new-witnesses-vouched-for-the-old.md).

**Attacked on real processes** Once, with PostgreSQL. One node of three was paused, and a move east took 3.1 s, against 0.2 s in a region with no node away. The other two were killed, the tables put back and the east cut off. The sleeper woke, and one of the two restarted.
The region confirmed nothing, and stopped. The restarted node's `marks` could tell it that much, so this run does not single out the wait.

**Found by** A reviewer who was trying to break a neighbouring fix.

**Since** The wait is gone. Hosts no longer vouch for Tern's own store, which says when it has had a [cold start](../cold-start.md). Beside a database, the disks of the shard's witnesses hold the mark. The tests named above pass with both.
