# T9401. A seed that failed, and four failures that were not traced

**The seed is mended:** its check was wrong. Of the other four, the first two may be [C9401](C9401-players-left-late-among-half-a-million.md), and did not come again. The drain is traced and not mended, and the last is open.

## The seed

On `b59900c72`: `./tern sim --seed 793133550825 --kind calls --trace`. It fails `CutOffRegionServes`: an update of a multi-instance actor ends in doubt after 1.7 s, with no tentative answer. Nothing is lost.

The region has one node. Its store goes away at 2,942 ms and starts cold, which ends the shard's epoch. Further outages keep the shard from its next fence for 13 s.
The check excuses a shard that has to be loaded again, but looks for its fence only up to 4 s after the outages that overlap the call. So by the trace this is a refusal of the kind of [M11](M11-no-store-no-cold-copies.md), which the check does not recognise.
The first attempt had no answer in the 0.6 s before the host heard of that, because a region of one node has no neighbour to hold an update, and its answer waits up to 0.9 s for one. Both are as documented.

**Fix** The check takes the end of an epoch from the cold start itself, if that was in the call's region and before its answer. No bound is wider. `InvariantTest#aColdStartExcusesOnlyItsOwnRegionAndOnlyOnceItHasHappened` holds it to that.

## Seen once on real processes

None can be replayed.

| failure | what is known |
| --- | --- |
| A run of the bench over sockets left 5 tentative answers with no verdict | The nodes were starved, and a third of the players could not connect. Nobody inquired with the receipts, and the bench counts a player who ends with no socket as one with no verdict. Hosts that never stopped shedding would also explain it: `WatchedFailoverTest` shows that. With nodes stopped four fifths of the time for 40 s, and with a generator stopped likewise, every receipt of the mended code had its verdict. |
| `left` ran for 65 connected players in a starved run | It had no trace. Later runs showed [C9002](C9002-an-outage-in-a-leases-last-seconds-made-a-player-leave.md) and its limit, either of which would explain it. Those two runs of the mended code had no such leave. |
| `OldDataIT#aRegionOfTheLastReleaseGainsGroupsWithItsNodes`, in its first run | A new node fell silent, with no line in its log, as it founded a store group. The growth waited for it. The next run passed. |
| 21 of a region's 24 nodes were drained, twice, on four shared cores | One call of 6,152 was refused in the first run, and one took 4.9 s in the second. [A third run traced both kinds](../store-growth.md#from-3-nodes-to-24-and-back): three starved nodes had some 900 shards to open at once, and the test had stalled its own callers. Nothing was changed. |
