# C907. After a failover, `left` does not run, if presence is the application's only effect

**Open.** No fix has been tried.

**Found by** A test of the clients from outside. The cause is from reading.

**Class** wrong answer: the confirmed state keeps a player who has gone. One ordinary fault.

**Promise** docs/watching.md: "`left` runs 7 to 12 s after the last such watch ... is closed or cut off", and "the two come by turns".

**Takes** an application that uses `@Presence`, and in which no method takes an `UpdateContext`. One node of three is killed or paused as the player's client ends.

**Expected** `left` in all nine rooms. **Got** in seven, within 10 s. The other two still answer `["ana"]`, confirmed, after 100 s. By the code, nothing would ever wake them.

**Cause** core/ownership/Ownership.java has a shard's new owner look for stored alarms only if `catalog.hasEffects()` or `hadEffects()`, which do not count presence, though its lease is a reminder. With one update added that takes an `UpdateContext` and sets a reminder, all nine rooms got `left` after the same kill. Plain reminders were on time.

**Test** `./tern bugs C907` is expected to fail.
