# KN13. A flood makes bystanders up to 4 s late before rate limits act

**Open.**

**Found by** A reading of the project's own records.

**Showed** A flood makes bystanders up to 4 s late before rate limits act; the limits are for each node and only in a secured cluster, and floods from many addresses are not met (one address can still send 30 MiB a second).

**Takes** hostile clients. **Evidence** real.

**Left to try** None named; use a proxy.

**Test** None.
