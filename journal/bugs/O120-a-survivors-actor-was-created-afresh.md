# O120. After a restore, a survivor's actors were created afresh

**Showed** Actors were on their way from oregon to singapore as that began to leave. Its heir was lost, and restored into virginia. Once singapore had left, calls at virginia found 62 of them empty, and oregon had deleted their state.

**Found by** A tester, on real processes.

**Cause** The restore found them alive, and left virginia pointers that named singapore. Once that had left, such a pointer led through a lost region, which was all that marked an actor as lost.
So virginia created them in a later generation, and acknowledged oregon's handovers as repeats. Had oregon been lost next, a second restore would have passed over its backup for the same reason.

**Fix** An heir creates an actor of a later generation only if its pointer names the lost region itself, and a restore gives each actor that it cannot find such a pointer. A handover to a leaver that a survivor still knows of is taken from the backup.

**Test** `OneLifeTest.anActorOnItsWayToALeaverWhoseHeirIsLostIsNotCreatedAfresh` and `andComesFromABackupIfItsSenderIsLostToo` failed before. The tester's script now passes.

**Cost** Such an actor waits for its sender. If two restores by an older release left a lost actor a pointer that names a leaver, that actor is no longer created when it is called.

**Attacked on real processes** The tester's script passed, and so did three variants of five regions and 400 actors, once each, with updates at two regions. In one the sender was paused until the leaver had left and the heir had restarted.
In one the sender was lost too, and restored into another heir. In the third the actors were in no backup, and two restores passed before their first call: each was created once. No update was lost that a backup held or a survivor had confirmed.
