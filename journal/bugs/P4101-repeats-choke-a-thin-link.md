# P4101. Repeated backlogs choke a thin link

**Fixed.**

**Found by** A test from outside of the fix of [P-19](P-19-large-actors-are-seen-late.md). `77c1a9ed` has it too.

**Showed** After a cut, 29 MB of updates to 40 actors crossed a link of 8 Mbit/s as 106 to 118 MB. Its round trip grew to 25 to 34 s, and other queries over it were refused for 90 s. Nothing was lost, and the backlog drained. With six large actors that all regions wrote, that took 221 s.

**Cause** Each copy repeated up to 512 KiB at least every 3.2 s, whatever the round trip.

**Fix** A copy that hears nothing sends an empty batch behind the others. The sequencer answers with what it has, and only a gap brings a repeat. A journal of up to 1 KiB is still just repeated.
The copy sends nothing more until that answer. Without this it was worse than before, since batches that followed a lost one each asked for a repeat.

| 12 MB to 40 actors over 8 Mbit/s, in virtual time | MB carried |
| --- | --- |
| before | 29.1 |
| asking | 35.8 |
| asking, and waiting for the answer | 12.1 |

On real processes the 29 MB were sent 2.0 times in one run, where it had been 4.5. The standby's copy makes 2 the least.

**Cost** A batch that was really lost is repeated a round trip later.

**Since** The copies share [one link](../link-flow.md), so calls and quiet actors pass a backlog, and no copy holds still while it asks.

**Left** Standby shipping does not take turns on it. With standbys and links of 8 Mbit/s, 7 of 101 queries were refused during such a drain.

**Test** `ThinLinkTest#theBacklogsOfManyActorsAreNotRepeatedWhileTheyQueueForIt` and `#callsAndAQuietActorsUpdatesPassThoseBacklogs`.
