# C3003. A follower kept events that had been taken back

**Fixed.**

**Found by** A test of the clients from outside.

**Showed** While a follower was away, `restore-actor` took back its last three events. The log then moved on by just its capacity. The follower went on with no jump and no failure.

**Cause** A follower knows its last event by a stamp ([C1003](C1003-a-follower-skipped-events-after-a-promotion.md)), and the log had dropped that one.

**Fix** A log keeps one entry more than it shows. So a follower whose numbers do not jump is always checked.

One whose numbers jump is told by the log itself, which [uses no number twice](../number-floors.md).

**Tried** A follower ended whenever the log no longer had the stamp of its last event. The marked case passed. But that ends each one that has only fallen behind, whose numbers are promised to jump, so it was undone. `EventFollowerTest#oneThatHasOnlyFallenSoFarBehindGoesOn` now forbids it.

**Cost** One more event in each full log.

**Test** `EventFollowerTest`.
