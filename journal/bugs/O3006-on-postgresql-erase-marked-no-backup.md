# O3006. On PostgreSQL, `erase --backups` marked no backup

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** The command named a backup that held the actor, and a restore from that brought the actor back.

**Cause** Backups were marked only once no file held the data, which Tern can never say of a database.

**Fix** They are marked whenever the actor has been deleted.

**Test** `ExportIT#anErasedActorIsInNoFileButThoseOfABackup`.
