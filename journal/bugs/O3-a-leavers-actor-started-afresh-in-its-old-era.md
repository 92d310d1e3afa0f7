# O3. An actor that a lost heir had created for a leaver started afresh in its old era

**Showed** Its keyed task was repeated after the restore, and was confirmed and applied a second time.

**Cause** The leaver stores nothing of an actor that it leaves to its heir. It told the next heir to create it too, which did so in era 0,
where a repeat is not doubted.

**Fix** An actor that is created for a leaver always enters the latest era. That removed a case.

**Test** `SecondLifeTest.aTaskIsNotRunAgainOnAnActorThatALostHeirHadCreatedForALeaver`, the first case. It failed without the fix.

**Cost** For 15 minutes after a restore, keyed tasks of such an actor are in doubt even if it is truly new.

**Attacked** By reading only. Nothing was found.

**Found by** The reviewers of `675720e5`.
