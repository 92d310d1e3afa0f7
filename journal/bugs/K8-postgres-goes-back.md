# K8. A PostgreSQL database that went back in time was not noticed

**Showed** A region's schema was restored from a dump, after an actor had moved away. The region served its old state as confirmed, so the actor lived twice.

**Cause** The store's identity was checked, but not its progress, and a dump has the same identity.

**Fix** That of [K7](K7-disks-that-go-back-together.md), which lies above the store. For a failover to a late standby, a shard asks the other regions each time that it is opened, and not only after a restart.
A host also stops its region if the database has lost a commit that this host saw confirmed.

**Test** Those of K7, whose simulated store also goes back under running nodes. `StoreContract` holds every store to the failure by which a host knows of a gap. In the first case, on a real PostgreSQL, the read is now refused, with the reason. No real standby was promoted.

**Cost** That of K7. In a cluster of several regions each batch writes one more row. A failover to a standby that lacks commits now stops the region, where it used to lose them in silence.

**Attacked** With [K7](K7-disks-that-go-back-together.md), and on the simulated store only. A failover to a late standby can still make a second actor: [S43](S43-the-witness-is-not-heard.md).
