# X10403. Dials keep a restarted region out of service

**Fixed.**

**Found by** A test of the system's limits from outside.

**Showed** A secured region of three small nodes served 300 Java clients, and all three nodes restarted. After 90 s none was ready. Once the clients were stopped, they were ready in 15 s.

**Cause** Each client began a dial every 400 ms. Their handshakes waited in one queue, oldest first, which did not pass over those that had closed. The nodes' dials to each other waited there too, and timed out, so the store never started.

**Fix** [Clients wait before TLS, and nodes do not](../handshakes.md). Each kind has its own threads. The gap between dials doubles while the peer takes them and does not answer (`DialBackoff`), and a dial that has been paid for gets longer.
The region then served again after 40 s, and after 56 s with other work on its cores. Neither run had clients of an older release.

**Cost** See [the design](../handshakes.md#dials).

**Test** `TlsGateTest` and `DialBackoffTest`.
