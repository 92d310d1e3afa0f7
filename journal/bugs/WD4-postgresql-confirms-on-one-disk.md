# WD4. PostgreSQL with no synchronous standby confirms on one disk

**Open.**

**Found by** A reading of Tern's defaults and documents.

**Showed** A node checks `fsync` and sets `synchronous_commit`, but never reads `synchronous_standby_names`. So one lost disk loses confirmed updates.

**Left to try** Refuse such a server unless a setting accepts one disk, and show that in `tern status`.

**Test** None.
