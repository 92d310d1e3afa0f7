# KN21. With 750,000 updates a second, 22 million queued and syncs of 100 ms, a hot actor's drain stands still for 3 to 6 s

**Open.**

**Found by** A reading of the project's own records.

**Showed** With 750,000 updates a second, 22 million queued and syncs of 100 ms, a hot actor's drain stands still for 3 to 6 s, and up to 86% of updates are refused (promise 5).

**Takes** several faults: a cut and slow disks. **Evidence** real.

**Left to try** Stop a far store writing each result twice.

**Test** `./tern bench` with `lobby-drain.toml`.
