# KN17. Under a hot actor's socket players, a starved node's heap rose from 226 to 648 MB and its holder was not found

**Open.**

**Found by** A reading of the project's own records.

**Showed** Under a hot actor's socket players, a starved node's heap rose from 226 to 648 MB and its holder was not found; memory has never been shown to stay level.

**Takes** overload. **Evidence** real.

**Left to try** One likely cause was mended by reading; run 40 minutes.

**Test** None.
