# K8. A PostgreSQL database that went back in time was not noticed

**Showed** A region's schema was restored from a dump, after an actor had moved away. The region served its old state as confirmed, so the actor lived twice.

**Cause** The store's identity was checked, but not its progress, and a dump has the same identity.

**Fix** That of [K7](K7-disks-that-go-back-together.md), which lies above the store. For a failover to a late standby, a shard asks the other regions each time that it is opened, and not only after a restart.
A host also stops its region if the database has lost a commit that this host saw confirmed.
Hosts also tell up to five of their neighbours how far each shard has committed, within 0.3 s and as they let a shard go, and the next owner asks those. So a database that goes back under running hosts is noticed in a cluster of one region too.

**What is left** Updates that a host confirmed in its last 0.3 s, if it dies together with the primary. It could be closed by holding every answer until other hosts have its mark. That was not built:
it would be a second replication of every commit, to make up for a database that was set up to lose some. With all hosts restarted, it is [K7](K7-disks-that-go-back-together.md).

**Test** Those of K7, whose simulated store also goes back under running nodes. `StoreContract` holds every store to the failure by which a host knows of a gap. In the first case, on a real PostgreSQL, the read is now refused, with the reason. No real standby was promoted.
The first three cases of `OnlyRegionGoesBackTest` failed without the neighbours' marks, and `anUpdateThatWasConfirmedAsItsHostDiedIsMissedToo` is expected to fail.

**Cost** That of K7. Each batch writes one more row, now in a cluster of one region too, and a host that writes sends each of the five a few messages a second. A failover to a standby that lacks commits now stops the region, where it used to lose them in silence.

**Attacked** With [K7](K7-disks-that-go-back-together.md), and on the simulated store only. That found [S43](S43-the-witness-is-not-heard.md).

**Attacked again** The local marks were tried against `accept-loss` under running hosts, in `EmptyDisksIT`, and against the faults of `OneRegionIT`. They stopped no sound region.
