# Real players in the bench

This follows [What a player's socket costs](sockets-again.md). The aims were 3 µs of CPU a second for an idle player with a watch, 40 µs for a call,
99% on time for those who stay when a zone's players reconnect, and a hot lobby at 50,000 updates a second for 40 minutes.

All runs had four cores for nodes and generator together, on a machine whose load was over twice its cores. CPU times there are high and vary by tens of percent. Each was run once.

## An idle player

One node held 8,000 sockets over TLS, each watching its own player, for 45 s without calls. From its CPU we took the compiler's, and that of the same run with 100 sockets (0.038 cores).
With one node, a renewal crosses no network.

| change | µs a second for each player |
| --- | --- |
| the released client, which pinged after 2.5 s (an earlier estimate, not run here) | 37 |
| a ping after 45 s while nothing is awaited | 10.7 |
| renewals and refreshes of watches fall on a grid of 125 ms | 6.5 |
| a query that did not read the clock, of an actor that is here, is evaluated every 2 minutes | 3.7 |
| the node sends a heartbeat, many in one turn, and the client need not ping | 2.4 |

The fourth change has been [taken out again](bugs/C4001-a-watch-that-read-the-clock-was-minutes-old.md). The last two windows held no evaluation, which would add about 0.1. Most of the cost was in waking the loop.

We meant to lengthen the renewal too, and did not: it is what recovers a change that a full connection dropped, so that would have been told later.
Aligning the clients' pings by the region's time was dropped on paper, since the network would spread them again.

## A zone's players reconnect

Three nodes, 6,000 players, 1,200 calls a second, and one node killed. Both engines were changed at both ends at once. Both runs were void, because the generator fell behind.

| engine | players back 6 s later | those who stayed, on time from 2 to 12 s |
| --- | --- | --- |
| the JDK's | 5,726 | 75.4% |
| BoringSSL | 5,993 | 91.4% |

Beginning at most one handshake a millisecond on each thread, together with other changes of that hour, brought those who stayed to 96.9%, in a run that was void too. **The aim of 99% was missed.**
The kill passed rule 8 each time. A rolling restart within 36 s did not (88.8%), with JVMs starting on the same four cores. No run of these broke a rule of safety.

With the JDK's engine the cluster had not even taken its first players in time, though a second bench was starting beside it. [BoringSSL had lost](security.md) between nodes, so only the HTTP port has it.

Handshakes have a queue apart from the dials between nodes, in which the newest goes first. The generator at first took its own in order, and when four runs shared the cores, three never got their players in.
We take it that each handshake was done just after its client had given up.

## A call

One node with 3,000 sockets over TLS and 12,000 calls a second took 98 µs a call, with the JDK's engine. **The aim of 40 was missed,** and the profile is flat.

| | share |
| --- | --- |
| the system call that sends the answer, with its delivery over loopback | 22% |
| TLS, both ways | 11% |
| running the call on its host, a quarter of which is the workload's own work | 13% |
| parsing and starting it | 8% |
| turning its answer into a frame | 4% |
| the collector and the compiler | 11% |

An update of the hot lobby took 135 µs on three nodes, since it has two answers. A gateway's updates already travel as runs, and taking them at the copy was 3% of that.
Verdicts now leave in the sockets' turns, as watched values do. That was not measured alone.

## The long lobby

**Whether memory and disk are level has not been shown.** 6,000 players sent 8,000 updates a second to a lobby of 1 MiB, and the run held for 8 minutes, 83 to 99% on time.

| seconds | live heap of the three nodes, MB | their disks, MB |
| --- | --- | --- |
| 40 | 193, 167, 165 | 220, 218, 207 |
| 165 | 210, 172, 168 | 250, 264, 280 |
| 285 | 220, 175, 172 | 229, 240, 270 |
| 410 | 226, 177, 173 | 228, 222, 230 |

That is 3 million updates with no trend on disk, and a growth of the heap that was slowing. But records last 20 minutes. A second bench on the same cores then starved the run, and its generator never caught up.
Meanwhile the first node's heap rose to 648 MB, mostly arrays of bytes. Reading showed that a record which already had a page could grow past the pages' budget, and it no longer can.
Players who give calls up in doubt take new streams, so overload multiplies accounts.

## Who held the bytes

That hole in the budget was a wrong guess. With it mended, we overloaded the lobby on purpose: 6,000 players, 30,000 updates a second, three cores, and heaps of 800 MiB.
The cause that a dump showed is [S880](bugs/S880-timers-keep-ended-epochs.md). Each row is one run, on a machine whose other load varied, and the last also has that day's other changes.

| the first host's live arrays of bytes, MB | after about 1.5 minutes | 3.5 | 5.5 |
| --- | --- | --- | --- |
| before | not noted | 242, at 4 | 570, and then it exited |
| before, again | 237 | 338 | stopped by us |
| after | 166 | 231 | 284, and 325 a minute later |

**So it grows more slowly, and is not level.** In the last dump no timer held any pages. These are the other holders.

- One ended epoch, with 16 MiB of pages, which `JournalMirror.overdue` kept.
- The pages of the live epoch, up to 81 MiB. They have a budget.
- JRaft's pool of buffers on each thread, 38 to 71 MiB. We did not try to turn it off.
- The node's own reserve, 49 MiB, which is meant to be there.

An account that has verdicts in the archive cannot move to a page. Overload gives many players such, and one host had about 30,000 accounts outside pages. That makes each save large, and we suspect that it keeps the overload going.

## A full node

It used to close the oldest socket of the client with most, whose player came straight back and displaced another. Now a newcomer displaces only a client that has two more than it, so every exchange ends.
`/readyz` fails only if a new subject would be refused, or one player with many sockets could take a node out of its load balancer.

Giving sockets a larger share of the open files by default was dropped: at a limit of 20,000 it would leave about a thousand for the node's own port, and a region of 200 needs more. It is taken only when `network.max_sockets` asks.
