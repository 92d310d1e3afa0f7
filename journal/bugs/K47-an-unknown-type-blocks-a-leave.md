# K47. A region could not finish leaving while it stored a type that a build lacked

**Showed** An actor was stored, and the cluster went back to a build without its type. Its region's leave then waited until both the leaver and the heir had the type again.

**Cause** A handover loaded the actor at both ends, which took its type.

**Fix** A handover reads only the header, so a stand-in (`UnknownType`) will do at either end. Such an actor moves with its outcomes, verdicts, letters and reminders. Nothing runs
on it, it sends no letter, and no message can create it, until its host has the type.

**Test** `UpgradeTest.aRegionCanLeaveThoughNoBuildHasOneOfItsActors`, the first case, failed without the fix and passes. `UnknownTypeLeaveTest` adds unfinished business, with the type
missing at either end. It takes the place of a case that expected the leave to wait.

**Cost** Such an actor stays in memory while it has letters or verdicts to deliver. A leave still waits, and says so, while the region has tentative updates of a type that is missing:
promise 5 owes them a verdict, which only their code can give.

**Attacked** The stand-in [crashed the shard of any such actor that had a dead letter](O41-a-dead-letter-of-an-unknown-type.md), even with no leave. That is mended. A held letter that is released meanwhile waits for the type.

**Found by** The reviewers of `675720e5`, among the limits that its documents admitted.

**Test of what is left** `UnknownTypeLeaveTest#aTentativeUpdateDoesNotHoldUpALeaveToAnHeirThatHasItsType` is marked as expected to fail.
