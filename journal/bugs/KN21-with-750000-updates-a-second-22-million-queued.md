# KN21. With 750,000 updates a second, 22 million queued and syncs of 100 ms, a hot actor's drain stands still for 3 to 6 s

**Open.**

**Found by** A reading of the project's own records.

**Showed** With 750,000 updates a second, 22 million queued and syncs of 100 ms, a hot actor's drain stands still for 3 to 6 s, and up to 86% of updates are refused (promise 5).

**Takes** several faults: a cut and slow disks. **Evidence** real.

**Left to try** A far store now [writes each result once](../results-written-once.md), which was not run at this size. [A smaller drain](../full-size-drain.md#what-a-drain-waits-for-with-standbys) stood still while the home's standby caught up. [On five sites](../lobby-on-five-sites.md) it did so for 30 s, and the bounds on a save then held it back.

**Test** `./tern bench` with `lobby-drain.toml`.
