# O3005. `erase --backups` missed a backup that was taken while it waited

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** A scheduled backup ran during an erasure, and held the actor's data. The command did not name it, and exited with 0.

**Cause** The folder was listed before the wait.

**Fix** It is listed again afterwards.

**Test** `EraseCommandTest`.
