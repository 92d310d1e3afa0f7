# S222. Beside PostgreSQL, quick restarts in turn could make a region wait for an absent one

**Showed** In the simulator, another region was down, and each of three nodes was restarted as soon as the one before was ready. The region then refused some of its actors. It took 1 timing of 8, as it did on `5bddda89`.

**Found by** `AbsentRegionTest`, when other changes shifted its timing.

**Cause** When a witness is lost, [only those that hold a shard's mark](S111-new-witnesses-vouched-for-the-old.md) go on vouching, and they counted only a mark from a trusted epoch.
A host that has just started gives a silent region a second before it trusts its shards. If the last of the old witnesses stopped in that second, nobody was left to vouch.

**Fix** A shard passes its mark on as soon as it is vouched for and its witnesses have answered. The rest of that second only delays its opening.

**Test** `AbsentRegionTest#everyNodeRestartsAsSoonAsTheOneBeforeIsReady`, with a database and three nodes, failed before. It passes unchanged, and did in 24 timings. It was not tried on real processes.
