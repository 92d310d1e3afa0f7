# O914. A migration skipped a field with no recorded value

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** `level = 7` was added under `5bddda89`. Its backup was restored on a build that migrates `level`, and an actor that had shown "bronze-7" became "novice".

**Cause** That release only named its added fields. The next build is to make their values, which one that no longer declares the field cannot do. So the method never ran.

**Fix** Such a build is refused, and so is a restore on it. The way out is to run a build that still declares the field first. `tern check` says so too: what an observer is shown of the record now tells a hidden value from one that was never made (wire format 7).

**Test** `AddedFieldsTest.suchAFieldIsNotMigratedUntilThen`.
