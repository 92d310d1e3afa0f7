# KN19. The target load has never met its deadlines: neither workload has passed at full size, the peak at a tenth passed two runs of three

**Open.**

**Found by** A reading of the project's own records.

**Showed** The target load has never met its deadlines: neither workload has passed at full size, the peak at a tenth passed two runs of three, and the lobby at half size none.

**Takes** plain use, with the workloads' faults. **Evidence** real.

**Left to try** Leads in journal/call-path.md and journal/commit-path.md.

**Test** `./tern bench` with `peak.toml`, `lobby.toml`.
