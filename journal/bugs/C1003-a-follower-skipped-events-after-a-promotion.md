# C1003. A follower skipped events after a promotion

**Fixed.**

**Found by** a test of the clients from outside.

**Showed** A follower was given three events that a promotion then took back. It came back once the actor had published five others, and was given only the last two. Its watch did not end.

**Cause** A follower knew an event only by its number, and numbers are used again. A watch ends only if it finds the actor at a lower version than it has seen.

**Fix** `Events` has a stamp for each event, and for the one before them: the low 32 bits of the time that the log already stores. A follower keeps the stamp of its last event, and ends as invalid if that number comes with another, or if a push has a lower last number than the one before.
All three clients do so. A follower whose events all stand goes on.

To end every watch at any restore or promotion would need no client's help. But it would end those of all the actors that lost nothing, and miss `restore-actor`.

It costs up to 5 bytes an event in a push, or 12 in JSON. A number that a program saves, and later follows from, has no stamp. Like a version, it must be discarded after a restore.

**Test** `EventFollowerTest`, `events.test.ts`, and `AFollowerEndsOnceItsEventsAreTakenBack` in the C# client.
