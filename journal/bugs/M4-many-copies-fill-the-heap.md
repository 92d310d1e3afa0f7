# M4. A cut-off region kept every updated copy in memory, until its nodes died

**Showed** Players of a cut-off region each updated a lobby of their own. A node with 256 MiB of heap died after 61,898 updates of 30 bytes.

**Cause** A copy with anything in its journal never rests, and no budget counted it. Nor did any count the index of a spilled journal, the callers who await a verdict, or cold copies that wait for their sequencer.
A shard's next owner loaded all such copies at once.

**Fix** Each copy that cannot rest is charged to the host's `CopyMemory`, a quarter of `host.memory_mib`, which idle actors make room for.
- From half of it on, a copy that is idle and gets no verdicts falls *dormant*: only its name stays, and the rest is read again as after a failover. A call wakes it, and so does the link's return, as far as there is room.
- From three quarters on, a copy whose sequencer is not keeping up takes no more updates. The rest is for those whose sequencers are.
- When it is full, no copy is loaded or takes an update. The refusal says why.

The journals that a shard's last owner left begin dormant, so a host can take over any number of them.

**Test** `CopyMemoryTest`: a burst that is refused, 15,000 copies that are all accepted and confirmed, and their takeover. All failed before.
With real processes, the node of 256 MiB now took 91,081 updates, refused the rest with the reason, and lived. The last receipt was confirmed 3 s after healing.

**Cost** A dormant copy needs the region's store to serve again, and its callers hear their verdicts only when they next ask, within 4 s. Dormant names may take an eighth of `host.memory_mib`, at about 230 bytes each;
beyond that, updates that would have to wait are refused. After a failover, journals that nobody calls are taken up at 5,000 a second at most. A copy's weight is an estimate: three times its state for each view.

**Attacked** By reading each way into and out of dormancy, and with two cases. Both stranded a journal: [M30](M30-accepted-without-a-subscription.md) and [M31](M31-dormant-copy-ignores-the-heir.md).
With those mended, 1,000 fresh seeds passed, in 325 of which a copy fell dormant.
With 20,000 updates whose client kept asking for the verdicts, and a restart, every accepted update was confirmed within 20 s of healing. That also showed [M35](M35-held-calls-wait-for-the-chores.md).

**Found by** The reviewers of `675720e5`.
