# KN21. With 750,000 updates a second, 22 million queued and syncs of 100 ms, a hot actor's drain stands still for 3 to 6 s

**Open.**

**Found by** A reading of the project's own records.

**Showed** With 750,000 updates a second, 22 million queued and syncs of 100 ms, a hot actor's drain stands still for 3 to 6 s, and up to 86% of updates are refused (promise 5).

**Takes** several faults: a cut and slow disks. **Evidence** real.

**On five sites** [`lobby.toml` ran twice at this load](../full-size-lobby.md). Its drain stood still for 30 and 35 s after the heal, while the home's log was shipped, and 24 and 32 million updates had no verdict when time was up.
Between the runs a save was let hold more verdicts, and ordering under load went from at most 880,000 a second to 1.18 million. It needs 1.65 million.

Since then the standby is sent [one pruned run](../pruned-runs.md), and far regions are [slowed while it catches up](N16-a-gated-sequencer-looks-silent.md). The rate of ordering is as it was. In [a third run](../limits-at-scale.md#the-lobby-at-full-size) the gate opened within 10 s, and 37 million were still left.

**Left to try** [That page lists it](../full-size-lobby.md#what-is-left).

**Test** `./tern bench` with `lobby-drain.toml` or `lobby.toml`.
