# V903. After SIGTERM of a sequencer's only node, other regions' `staleMs` is too small

**Fixed.**

**Found by** A test of clients' recorded requests from outside.

**Showed** A region's only node got SIGTERM while its actors were updated. A copy abroad lacked an update that had been confirmed 11.6 s before, and gave a `staleMs` of 9,904.

**Cause** The node let its shards go with news still held for idle copies, and answered heartbeats for some seconds more. Staleness was counted from the last of those.

**Fix** That of [V901](V901-held-push-waits-for-a-stalled-store.md): a host that does not serve its shards says so in its heartbeats. A shard that is being let go also holds no more news back.

**Test** `StalenessTest#aCopySaysHowLongItHasLackedWhatAStoppingHostConfirmed`.
