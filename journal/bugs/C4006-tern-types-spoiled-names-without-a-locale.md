# C4006. `tern types` spoiled names where there was no UTF-8 locale

**Fixed.**

**Found by** A test of the clients from outside.

**Showed** In a plain container, the constant `ÉPÉE` became `?P?E` in the generated types, and the command exited with 0.

**Cause** It printed in the locale's encoding, as did most messages of other commands.

**Fix** Every command prints UTF-8. `tern types` also fails if its output cannot be written.

**Cost** None.

**Test** `TutorialIT` prints such a constant under `LC_ALL=C`. That line was not seen to fail without the fix; the script that found the bug was.
