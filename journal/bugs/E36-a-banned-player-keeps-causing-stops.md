# E36. A banned player could go on causing stops through new letters

Partly fixed. He still can from a cut-off region.
`AftermathTest#norFromARegionThatIsCutOff` is marked as expected to fail. It counts six stops for three.

**Showed** A ban named the method that was stopped, so its player could still call another that sent it a letter. Each such letter was run and stopped, up to ten a second on each loop, without end.

**Cause** [E12](E12-a-ban-throws-away-accepted-work.md)'s fix, which runs all accepted work. Besides, a sequencer did not know whose update sent a letter, and a ban held only in the region of the letter's receiver.

**Fix** Three stopped letters or reminders earn a ban of their own. Under it, an update of that player which asks for any effect is undone and declined, and his reminders of the method wait.
If a service caused the letters, that holds for its calls of the sending actor.

A copy journals the player's name with each update that takes an `UpdateContext`, or whose actor's `@OnCreate` does, and the sequencer puts it on the letters. Under the ban, a copy declines such updates unrun.
Each region's keeper passes such stops on to the others, so they count wherever the player calls.

**Test** `BannedLettersTest#aBannedPlayerCannotGoOnCausingStopsThroughNewLetters` failed before. So did `AftermathTest#aPlayerCannotGoOnCausingStopsThroughTheLettersOfAMultiInstanceActor`, `#norThroughThoseThatItSendsAsItIsCreated` and `#norFromAnotherRegionThanThatOfHisLettersReceiver`. Each demands exactly three stops.

**Cost** For ten minutes such a player can send nothing, by any method, in any region. That can befall one whose three gifts went to another's spoiled actor. Each region has its own ban to release.
Batches are longer by those names, in disk format 5. A player with 64 KiB of dead letters at a multi-instance actor has his further updates that send their like rejected, where at 1 MiB everybody had.
A region that is cut off does not hear of the stops meanwhile. Under the ban he can make no update of a multi-instance type whose `@OnCreate` takes a context, since any may be the first.

**Left** No fix is possible for a region that is cut off. It sees the same whether or not the player has caused stops elsewhere. To decline him, it would have to decline the letters of every player, against promise 5.
It counts its own stops, and bans him after three, which are the other three of the marked case.

**Attacked** By reading. Nothing was found.

**Attacked on real processes** On one secured node, a player visited 20 new multi-instance actors whose `@OnCreate` sends a letter that spins. Three visits were confirmed, and 17 were declined and left no trace.
Another player's 20 visits were confirmed meanwhile, and each of their letters ran once. Several regions were not tried.

**Found by** A reviewer who was trying to break the fix of [E12](E12-a-ban-throws-away-accepted-work.md).
