# A906. `restore-actor` showed no difference for a state with a long key

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** With a map key of over 50,000 characters, `--dry-run` printed no difference. The real run then took 1,000 gold, and printed none either.

**Cause** The command parsed the answer under Jackson's default limits, and took a failure for an empty success.

**Fix** It sets no limit on names, strings or depth, since the state is bounded already. An answer that cannot be read ends the command with an error. `erase` and `follow` read theirs the same way.

**Test** `StateRequestsTest`.
