# C9401. Among half a million sockets, players were still present 13 s after they had gone

**Partly fixed.** The storm is mended as [X10401](X10401-a-dead-gateways-players-shut-the-region-out.md), and [`left` no longer runs for connected players](../listening.md). Both [held among half a million](../limits-at-scale.md#half-a-million-sockets), where 21 leaves were still late. A leave can still be late when its shard moves, as below.

Three earlier causes were mended, and one was the bench's. [A second run](../full-gateways.md#half-a-million-again) of that size still had 101 late leaves. After a kill, a storm of handshakes starved the region, and `left` ran for thousands of connected players.

**Showed** [The run of `peak-sockets.toml`](../full-gateways.md#half-a-million-sockets) on `b59900c7` had 6,279 violations of rule 1, where 73,269 players were seen to leave. Two tentative answers had no verdict in time.
The report kept seven examples, all of players who were still present. The generators' own results and logs show that this misled.

| about | what | when | cause |
| --- | --- | --- | --- |
| 1,300 | still present | in two generators, of which the worse was far behind its schedule | the bench |
| a few in each generator | still present | in oregon, whose nodes we compared, 10 to 20 s after shards had moved | a handover was taken for an outage |
| 4,900 | `left` for a connected player, or still present | in frankfurt, from 20 s after the kill | hosts that never stopped shedding |
| 2 | no verdict | in frankfurt | the same |

## Hosts that never stopped shedding

After the kill, frankfurt shed a quarter of its calls until the run's end. Seven of its generators had all their verdicts and values only 29 s after that end. The other two gave up at 30 s, with one receipt open each.

**Cause** A host evaluates watches and reports presence by calls to itself. A failover brings tens of thousands at once. They waited in the callers' queue, were shed with them, and came again after 200 or 500 ms. On a slow host those retries alone kept the queue full.
Inquiries for verdicts were shed too. No verdict was lost.

**Fix** Those calls wait in a line of their own, which takes turns with the callers' and is never shed (`AdmissionQueue`). What waits is counted among the watches' memory.

| simulated: 3,000 players, 200 calls a second, one node of three killed | calls are served again after, before | now |
| --- | --- | --- |
| a reading of the clock costs 80 µs | 12 s | 4 s |
| 110 µs | about 50 s | 8 s |
| 130 µs | not in 60 s | 8 s |
| 160 µs | not in 60 s, with no call served | 12 s |

These are in steps of 4 s. All of those clusters served every call before the kill. A longer pause between retries was not tried: it would only move the load at which this begins.

**Test** `WatchedFailoverTest`. Without the fix, its calls are refused and its receipts have no verdict.

## `left` for connected players

**Cause** [Traced on one machine](../listening.md#the-trace). Mostly, busy gateways fell behind with their pings, and blamed the players. New owners of shards also gave up on watchers whom a busy gateway had yet to bring back.

**Fix** Silence counts only while Tern listens.

**Test** `StarvedPresenceTest`, of whose 24 seeds five failed without the fix, and `SocketPulseTest`.

## A handover was taken for an outage

**Cause** A shard's new owner gave every lease 7 s from its opening, for players to come back from an outage. It did so too when the last owner had handed the shard over, as the balancer has it do with no fault at all. And it first looked for alarms up to 1 s later, which made them seem held up.
So `left` came up to 19 s after a close.

**Fix** A shard that opens within 1.5 s of its giver being asked counts from when the region began to serve, and looks for alarms within 200 ms. A host that has only just started still waits longer, since it has yet to hear of the bans that hold reminders back.

**Test** `MovedPresenceTest` saw `left` after 14.7 s without the fix.

**Left** Holds are not handed over. So a player who has fallen silent, and has not yet been noticed when his room's shard moves, stays for about 8 s from then, as after a failover.

## The bench

A lane ended a session by the clock. If it was behind, it then made that session's last calls, which seated it again, and the room rightly showed him present. It now ends a session once it has made those calls.
The report counts violations by kind, and says whether a player whose verdict never came had a socket. No rule has changed.

## A sweep that failed was the last

**Found by** A review of the code. `CallerLeases` cleared its flag after a sweep, so one exception would have kept a dead gateway's watches until a restart. No trigger is known.

**Fix** The next sweep is scheduled first. **Test** `CallerLeasesTest`, which fails without that.
