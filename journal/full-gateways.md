# Full gateways, and the peak as players make it

This follows [Idle players](watch-leases.md). All figures are from four cores of a shared machine whose load was two to four times its cores, one window each. The same floor that cost 5.6 µs a second when it was quiet cost 6.8.

## The shipped clients' pings

A watching client pinged after 2.5 s of silence, so as to leave a frozen node in 5 s. With the node's own pings for presence, that cost about 25 µs a second. A browser cannot see those pings, so it needs a message.

| option | verdict |
| --- | --- |
| A heartbeat every 2.5 s | Not built. With its pong the floor alone would be 8.8 µs a second. |
| Every 4 s, and give up after 6.5 | Not built. A player at a frozen node would have under a second left to keep his presence. |
| Every 4 s, and give up after 5 | Not built. A stall of 2 s would drop a quarter of a node's players. |
| **Every 3.5 s, in the same write as the ping, and give up after 5** | Chosen. An idle watcher bears a stall of 1.5 s where he bore 2.5. [C9001](bugs/C9001-a-silent-player-leaves-late-if-his-node-dies.md) needed that period too. |

| µs of server CPU a second, beyond idle nodes | sockets a node | present | only watching |
| --- | --- | --- | --- |
| before | 5,000 | about 25 | about 25 |
| heartbeats | 5,000 | 9.2 | 6.9 |
| and one ready-made buffer for both frames | 13,500 | 8.4 | 6.5 |
| the floor, which pings every 4 s | 13,500 | 6.8 | |

The last step changed the density too, so its own gain is not known. In a profile the ping's encoder had been 7% of the gateway. **The goal of 8 is just missed as measured, and that of 0.7 for a watcher is missed by far.**
That one allows a write in half a minute. With a `silenceMs` of 15 s, a watcher should cost about 1, by proportion.

On a still busier day the same 13,500 present players took 9.1 and 9.4 µs a second of their gateway, in two windows of 14 s. A minute later the floor took 8.1. That is 32 µs for each ping in both, so what is left over the floor is the shorter period. An idle watcher took 7.3.
In a profile, system calls had 44% and the TLS library 11%. The largest item of our own was a look-up in `SharedWatch.noteLife`, at about 4%, which was left. **No quiet machine was to be had, so the goal of 8 has not been seen met.**

## 100,000 sockets

**They have not been held by one node,** since a process here may open 20,000 files. One node held 13,500, each with TLS, a token, a watch of its own actor and a place in a room of 50.

| for each | bytes | for 100,000 |
| --- | --- | --- |
| live heap of the gateway; of the hosts, with the actors | 9,500; 3,600 | 1.3 GB of a heap of 4 GiB |
| resident outside the heap | 8,500 | 0.85 GB |
| the kernel's slabs, by their sizes | 3,900 | 0.4 GB |

With the JVM and the store's 768 MiB that is about 6.6 GB. `./tern node` had left the heap at a quarter of the memory, which holds 58,000, and now gives it half as the release does.

Three things would have held up a full loop, by reading.

- All pings of a round of 125 ms were written in one turn: 3,500 of them. `BeatRounds` spreads them over it, 64 at a time.
- After a host's failure, a gateway asked for all its watches in one turn, and looked at every watch at each change of routes. Both now go in slices.
  With 94,500 watches of presence on one loop and another node killed, that loop's longest lag was 162 ms before and 89 after, beside collections of 96 and 165, so the gain is not shown. The calls' p99 over those 8 s hardly moved, 827 against 744 ms, which is the failover. No player left in either run.
- A node of four cores began at most a thousand handshakes a second, and fewer with their tokens. It is now two thousand, if it has the CPU. A cold node here spent 0.65 ms of its TLS thread and 0.75 of its loop on each, and took in 700 a second.

| a node is killed | players away | all back after | those who stayed, on time from 2 to 12 s |
| --- | --- | --- | --- |
| 27,000 sockets on three nodes | 8,963 | 19 s | 38% |
| 18,000 on fifteen | 1,656 | 5 s | 56% |

Both runs were void, since the generator fell behind, and the first is from before these changes. **So it is not shown that those who stayed are on time.** A generator now has a lane for each 5,000 sockets. For a time each lane dialled only 500 a second, and players watched a lighter query, as in the run of half a million below. Both have been undone.

## The shipped clients, in crowds

The clients' own tests script presence and pools, so each was run once against three real nodes, on a loaded machine. 1,200 clients of each kind, with their defaults, were present in rooms of 50, and watched one lobby at a value in 2 s. They idled for 20 s, and then each updated the lobby every 2 s for 30 s. A node was killed 12 s into that.

| | TypeScript | C# |
| --- | --- | --- |
| updates confirmed; refused, rejected or in doubt | 17,339; 0 | 17,297; 0 |
| the lobby's count | 17,339 | 17,297 |
| watchers who ended on that count | 1,200 | 1,200 |
| values for each, in 32 s | 16.3 | 16.3 |
| `joined`, `left` while they were open | 1,200, 0 | 1,200, 0 |
| `left` 6.5 s and 12.5 s after they closed | 0, 1,200 | 0, 1,200 |

33,298 of those updates were pooled, and six repeats were found by their keys. The killed node did not hold the lobby's copy. These sockets had no TLS.

## The workload

`peak-sockets.toml` is `peak.toml` with sockets and rooms, and runs across machines. A room counts each session's comings and goings, and the player watches that count, so the bench can judge presence. On a starved machine that found [C9002](bugs/C9002-an-outage-in-a-leases-last-seconds-made-a-player-leave.md).
The bench's players had never answered a WebSocket ping, and had waited 45 s for a silent node. They now do as the TypeScript client does.

A player makes a call in 15 s, so at 100 µs a call his calls cost 7 µs a second, and his pings more. A node that may hold 14,000 sockets gets 900 calls a second, which batch nothing.

## A call, and a push

Three nodes took 5,000 calls a second each, for 152 µs a call. The floor took 35 at 6,700 a second, some minutes later. **The goal of 2.3 times the floor is missed, at about 4.4.**

| in a profile | µs a call |
| --- | --- |
| the store, on three replicas | 41 |
| the host's loop | 30 |
| the gateway's system calls, TLS and Netty | 47 |
| parsing the message, 2.9 of it JSON, and starting the call | 10 |
| the answer, and the hop to the host | 12 |
| a heartbeat's timer for each call, which has since gone | 3 |

Nothing else of the gateway's own is over 1.5 µs, so no more was cut. The goal needs the store and the host to cost a third of what they do at this rate.

The frames of watches in that profile took 21 µs for each push of a player's own watch, against a goal of 20. As a difference of windows it was 11 and -2, which is within the noise.

## Half a million sockets

One machine holds 27,000 sockets with their generators. On separate machines, do 504,000 connect and stay present, what does each cost, and do a killed node's players come back while the others stay on time?

**They connected, and the run failed.** It was `peak-sockets.toml` on `b59900c7`, once, on 42 servers of three shared cores and 32 generators of two. A process there may open 20,000 files. The verdict was `UNSAFE`, and it is void too.

| what | result |
| --- | --- |
| sockets served at once | 503,572 |
| safety | Nothing was lost, forked or applied twice. But there were 6,279 violations of rule 1, and two answers had no verdict: [C9401](bugs/C9401-players-left-late-among-half-a-million.md) |
| CPU | 37 cores for 33,000 calls a second, which is 73 µs a second for each player, or 1,100 µs a call. The sockets' loops took 12 of them, and the hosts' 10. Tunnels took 20 more |
| players' updates on time | 8%. The bench blames the generators for 84% of the late calls, and the control missed 107 of 120 windows |
| the kill | 10,904 players were away, and the last came back after 45 s. 81,000 calls failed. Those who stayed were 15% on time |

A node had 800 calls a second, so little was batched: threads woke about nine times for each call. The generators were too small, so only the count of sockets and the CPU mean much.

After [its faults were mended](bugs/C9401-players-left-late-among-half-a-million.md), the workload ran three times on one region of three nodes, which shared four cores of a loaded machine with two generators. Each run had a kill, and none has times that mean anything.

| sockets | and | result |
| --- | --- | --- |
| 9,000 | one generator stopped nine tenths of the time for 30 s | No violation. 3,122 players were away after the kill, and the last was back in 10 s. |
| 4,500 | every node stopped four fifths of the time for 40 s | Every receipt had its verdict, and no connected player left. 43 were still present after 13 s, while their rooms could hardly run. The manual allows that, but the bench had not been told of the fault. |
| 9,000 | the same, on a machine that was far busier | Hardly any connected, even before the nodes were stopped, and the generators never caught up. Unpaced dials need generators with cores to spare. |

## Half a million again

**The questions.** With C9401's faults mended, and generators of four cores, does the same run keep the rules of safety? And what does a real socket's update cost the copy's loop at 150,000 a second? One machine has neither the files nor the cores for either.

**It does not. Half a million sockets were served, until one node was killed. Its players' return then took its whole region down.** It was of `019766b8`, once, untrained, with unpaced dials. Two of frankfurt's generators never finished, so there is no merged verdict. By their own counts it is `UNSAFE`.

| when | what |
| --- | --- |
| before the kill | 504,363 sockets and 33,000 calls a second, on 37 cores and 22 of tunnels. 14% of calls were on time. 101 players were still present 13 s after they had gone; in the one log that we followed, all at 55 to 70 s. |
| after it, in four regions | Nothing changed, and every actor was read back. |
| after it, in frankfurt | The other eleven nodes had no idle core, of three each. Handshakes and accepting took 29% of Tern's CPU. Within 30 s a generator had lost three quarters of its sockets, though a twelfth had been on the dead node. |
| the same | One generator saw `left` run for 6,131 connected players, and three tentative answers without a verdict. The seven that finished read every actor back, and that one lost nothing. |

So the storm feeds itself: handshakes starve the loops, sockets that were sound time out, and those dial too. **A gateway must admit handshakes only as fast as its loops stay on time.** That is not built.

**The lobby from real sockets missed too, and by far.** `sockets-lobby.toml` ran once at scale 3 for two minutes, on the same commit, with 54,000 sockets on six servers of eight cores. Two of those lost three to five cores to steal.
Its load rises to 150,000 updates a second. At about 75,000 the copy's loop took 0.78 of a core, which is **10 µs an update, against the goal of 4.** From 100,000 on, most updates failed, and the lobby did not recover while the load lasted.
Its shard moved twice, and 43% of tentative updates were rejected. The verdict was `UNSAFE` and void: 2 million had no verdict when time was up. Nothing was forked, lost or applied twice. It is not traced.
