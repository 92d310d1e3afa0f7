# O906. `restore-actor` of a marked class was confirmed before it would survive

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** The command exited with 0 in a cut-off region, and a promotion undid it.

**Cause** The mark was a list of the class's own methods, and a restore is the runtime's.

**Fix** A class is marked as a whole if all its methods are, and its restore then is too. Like its other updates, that is refused while the region has no standby. An erasure and a migration wait [as its reads do](D907-states-were-shown-before-they-would-survive.md).

**Test** `MarkedClassTest#soIsTheRestoreOfOneActor` and `#soIsItsErasure`.
