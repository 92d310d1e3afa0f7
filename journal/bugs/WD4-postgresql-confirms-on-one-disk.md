# WD4. PostgreSQL with no synchronous standby confirms on one disk

**Fixed.**

**Found by** A reading of Tern's defaults and documents.

**Showed** A node checks `fsync` and sets `synchronous_commit`, but never reads `synchronous_standby_names`. So one lost disk loses confirmed updates.

**Fix** Founding, each connection and each statement demand a name in `synchronous_standby_names`, unless `store.postgres_needs_standby` is false. `tern up` sets that, since all of a local cluster is on one disk. A region whose server loses the setting confirms nothing until it is back.

**Test** `PostgresOpenConnectionsIT#aServerWithNoSynchronousStandbyIsRefused`.
