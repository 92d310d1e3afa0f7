# K8. A PostgreSQL database that went back in time was not noticed

**Showed** A region's schema was restored from a dump, after an actor had moved away. The region served its old state as confirmed, so the actor lived twice.

**Cause** The store's identity was checked, but not its progress, and a dump has the same identity.

**Fix** That of [K7](K7-disks-that-go-back-together.md), which lies above the store. For a failover to a late standby, a shard asks the other regions each time that it is opened, and not only after a restart.
A host also stops its region if the database has lost a commit that this host saw confirmed.
Hosts also tell up to five of their neighbours how far each shard has committed, within 0.3 s and as they let a shard go, and the next owner asks those. So a database that goes back under running hosts is noticed in a cluster of one region too.

That left the updates of a host's last 0.3 s, if it died with the primary, and a cluster of one region whose hosts all restarted. Two more steps close both:

- Each of the five keeps the marks in the file `marks` of its data folder, which does not go back with the database. They are chosen by name, so the same nodes are asked after a restart.
- A commit of the database is confirmed only once most of the five have synced its marks. So is the state that a shard is opened with, since its last owner may have died in between. An opening waits up to a second for all five.

PostgreSQL's timeline was not used. It changes at a sound failover too, and not when a dump or a volume is put back.

**What is left** is [K7](K7-disks-that-go-back-together.md): most of those five disks go back, or are lost, together with the database, and no process that knew runs on. Which nodes must answer was [settled later](S131-witnesses-that-share-no-node.md).

**Test** Those of K7, whose simulated store also goes back under running nodes. `StoreContract` holds every store to the failure by which a host knows of a gap.
The first three cases of `OnlyRegionGoesBackTest` failed without the neighbours' marks. `DatabaseGoesBackTest` has the last two steps, and its first case is the one that was expected to fail, on a store that says it is a database.
Two in five regions of the `rollbacks` seeds have one, and are excused no confirmed update at all. `OldStoreIT` puts the tables of a real PostgreSQL back under a restart of the only node.

**Cost** That of K7. Each batch writes one more row. **With PostgreSQL, each commit also waits for a round trip within the region and a sync of the nodes' own disks.** What that costs in speed was not measured.
No commit is confirmed while half of the five are silent and not yet dropped, or cannot write their disks. In a region of two nodes, that is either one.
A failover to a standby that lacks commits stops the region, where it used to lose them in silence. To go on without them, an only region now needs its `marks` deleted as well as a restart.

**Attacked** With [K7](K7-disks-that-go-back-together.md), and on the simulated store only. That found [S43](S43-the-witness-is-not-heard.md).

**Attacked again** The local marks were tried against `accept-loss` under running hosts, in `EmptyDisksIT`, and against the faults of `OneRegionIT`. They stopped no sound region.

**Attacked on real processes** A real streaming standby that lacked 40 confirmed updates was promoted, in a cluster of one region. The region stopped, and showed no old state, when one node died with the primary, and when all did. A standby that lacked nothing served on.
Two runs under load, with kills, pauses, power cuts, crashes of the database, and a damaged or unwritable `marks`, lost none of 23,929 confirmed calls, and stopped no sound region.

**One attack succeeded,** in all four runs, and no disk was lost in it. All nodes but one, of two or three, were paused or killed, and dropped. The last confirmed the updates, and died with the primary. The others came back, confirmed old state of all 40 actors, and updated it.
"Most of the five" was counted among the present members, so one disk was enough, and in an only region no roll is called. That is [S130](S130-a-lone-node-spoke-for-the-database.md), which is mended, and led to [S132](S132-a-host-that-slept-read-an-old-database.md).

The case that is now marked K7 is unchanged but for its mark. Its twin in `DatabaseGoesBackTest` took any answer but a confirmed one. It now demands a refusal, as the older case does, and passes.

**Checked** By reading, by someone who did not make it: that change of `DatabaseGoesBackTest` only narrows what is accepted, and leaves its faults and times alone.

**Found by** The reviewers of `675720e5`, among the limits that its documents admitted.
