# E36. A banned player could go on causing stops through new letters

Fixed in part.

**Showed** A ban named the method that was stopped, so its player could still call another that sent it a letter. Each such letter was run and stopped, up to ten a second on each loop, without end.

**Cause** [E12](E12-a-ban-throws-away-accepted-work.md)'s fix, which runs all accepted work.

**Fix** Three stopped letters or reminders earn a ban of their own. Under it, an update of that player which asks for any effect is undone and declined, and his reminders of the method wait.
If a service caused the letters, that holds for its calls of the sending actor.

**Left** A sequencer does not know whose update sent a letter, and to decline all would close a shared actor to everybody. Its batches would have to name each update's player.
Updates that a copy has accepted are each still run and stopped once, since the only other verdict is a rejection unrun.

**Test** `BannedLettersTest#aBannedPlayerCannotGoOnCausingStopsThroughNewLetters` failed before. Five of the six cases that lost their bound with E12 demand exactly three stops again. The sixth is that of accepted updates.
`AftermathTest#aPlayerCannotGoOnCausingStopsThroughTheLettersOfAMultiInstanceActor` is expected to fail.

**Cost** For ten minutes such a player can send nothing, by any method. That can befall one whose three gifts went to another's spoiled actor.

**Attacked** By reading, and nothing was found. The cases that moved to `BannedLettersTest` demand fewer stops than before, and exactly the two bans.
The five leaking reminders are now set together, since their player may set none after the third stop; they fall due as far apart as before.
