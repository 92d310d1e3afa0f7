# Silence counts only while Tern listens

`left` ran for thousands of connected players when a region was short of CPU ([C9401](bugs/C9401-players-left-late-among-half-a-million.md)).
The fault model called that a limit. But a node knows when it is behind, and only an early `left` is wrong.

## The trace

Four nodes of one core held 32,000 players, and one node was killed. The code was that of `73e3d2378`, with a line printed at each step towards a leave.

| in the 35 s after the kill | count |
| --- | --- |
| how late the gateways' pings were written | 3 s at first, and 32 s at the end |
| watchers whom their own gateway reported as silent | 25,000 |
| holds that a host ended because its own roll calls had not named them | 5,600 |
| leases that a shard's new owner found with no holder | 8,300 |
| leaves of those last ones | 2,050 |
| other leaves, of players who were connected or had been cut off in the storm | 30,000 |
| leases between a gateway and a host that lapsed | 5 |

**The main cause was no pause.** `BeatRounds` wrote 64 pings a turn. 10,000 sockets need 45 turns a second for that, and a busy loop has far fewer. So players were blamed for pings that had not been sent.
The heartbeats leave with the pings, so the clients took their nodes for dead too, and joined the storm.

Both guesses that had been made were mostly wrong. A clock that stops in pauses would not see turns of 100 ms, and leases seldom lapsed.

## The rule, at each step

| who may be behind | what is done |
| --- | --- |
| a gateway, with its pings | All that are overdue are written in one turn, and those that the next turn would be late for. |
| a gateway, with reading a throttled socket | Its player counts as alive meanwhile. |
| a gateway or a host, by over 1 s | The stall is left out of every silence that it measures (`ListeningClock`). |
| a gateway, with its renewals | It says that it is behind, or the host sees the delay. Its lease then gets 12 s more. |
| a host, with its answers | The gateway waits, and does not ask for all its watches again. The host itself says if a lease has a gap. |
| a host, with a report of presence | The hold is still named in the roll calls meanwhile. |
| the actor's host | No lease ends until it has listened for 7 s without a stall. |
| any of these, when a shard has just moved | The new owner may never have heard from that gateway. So heartbeats spread the word (`WatcherDelays`), and the leases that it inherited wait until 7 s after the last. |

## What was not chosen

- **One rule for the whole region:** no leave while any node is behind. It is less code. But one slow node of a hundred would keep everybody present for as long as it stayed slow. So that rule holds only for inherited leases in a shard's first two minutes ([X11702](bugs/X11702-a-slow-node-abroad-kept-players-present.md)), and for holds that nobody names.
- **Passing the word on from region to region.** It is sent as a time that is left, and the way makes that longer. Two regions could keep it fresh for ever, so each tells only of its own.
- **Keeping a gateway's players while its connection is open.** A machine that loses power closes nothing, and `left` is promised within 12 s of that.

## What it costs

`left` is late on a node that stalls, and up to 12 s later if a gateway dies while it is behind. Renewals have up to five bytes more. Heartbeats, their answers and pings have two more while some node is behind. A loop with watchers has one more timer, twice a second.

A node that is wholly silent for 7 s, or 19 s if it was known to be behind, is taken for dead. Nothing can tell it from one that is. A dead gateway's players who wait longer than 7 s to be let in elsewhere leave and join again: they are not connected meanwhile.
