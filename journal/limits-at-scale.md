# The four runs that collapsed, again

## The questions

Four runs on separate machines collapsed before `73e3d2378`. Their storms were then reproduced and mended on one machine, which holds 27,000 sockets and shares one disk among all its nodes.
So only more machines can tell whether the same loads now keep every rule of safety, give every verdict, and serve again by themselves.

| question | the smallest cluster that answers it |
| --- | --- |
| Does one lobby bear 150,000 updates a second from real sockets, or at least serve near its capacity and give every verdict? | 6 servers and 4 generators. A process may open 20,000 files. |
| Do the players of a killed gateway come back among half a million, while the others keep their sockets? | 42 servers and 32 generators, for the same reason. |
| Does a region of 137 machines of one core come into service, and bear the peak's faults? | 500 machines, at half the scale. |
| Does the lobby's backlog drain after a cut of 60 s, at 750,000 updates a second? | 15 servers and 5 generators. |

All machines were virtual and shared, with a network that is tunnelled through their own cores. Nodes were untrained. Each row is one run.

## The lobby from sockets

`sockets-lobby.toml` at scale 3, for 60 s of rising load and two minutes at 150,000 updates a second, from 54,000 sockets. There were six servers of 8 cores. The copy's loop was full at about 105,000.

| | `c38fa59eb` | `9203ad594` |
| --- | --- | --- |
| generators | 4 of 8 cores | 9 of 4 cores |
| updates accepted a second, in the overload | 30,000 | 62,000 |
| attempts that the host was sent a second | 235,000 | 140,000 |
| tentative answers with no verdict | 453,000 | none |
| tentative updates rejected | 6.8% | none |
| sockets kept | about half | nearly all |
| verdict | unsafe, and void | void, for its generators' lag |

**The first collapsed as before,** which was [X12001](bugs/X12001-cheap-updates-closed-no-window.md). Its generators' tunnels were full too, and the bench's players ignored a final refusal, which no released client does.
All three changed before the second run, so it does not show the fix's gain by itself.

**The second keeps every rule of safety, but serves only 59% of its capacity,** where the goal is 80%. Its servers' tunnels were full, so a commit took 130 ms, and 7% of attempts took over 2 s at the worst gateway.
The host was still sent two attempts for each that it accepted. By reading, a window lapses after 1.5 s with no refusal, and the retries then come with the new calls. Doubling it in place of that was not tried.

## Half a million sockets

`peak-sockets.toml` on `c38fa59eb`, on 42 servers of 3 cores and 32 generators of 4. The build had no `@Survives` method, where earlier runs had one.

**The storm is gone.** 504,488 sockets were served. The kill took 11,149 players' sockets, and the last was back after 18 s. 105 calls failed. `left` ran for no connected player, every verdict came, and every actor was read back.

It is still `UNSAFE`: 21 of the 64,523 players who left were present 13 s after they had gone, where 101 had been. That is [C9401](bugs/C9401-players-left-late-among-half-a-million.md). Shards moved about twice a second, which is its known cause, but these 21 were not traced.
The run is void too, for its generators' lag after the kill.

It took 36 cores for 34,000 calls a second, and 44% of players' updates were on time. Hosts ran 154,000 watched queries a second, of which 101,000 even with no call at all: each player's own is run again every 5 s.

## Five hundred machines

`peak.toml` at 0.5, on 490 servers of one core, five of four under the directory, and five generators. Each region had 16 groups and a standby.

| | `dd17cc61f` | `c3bf2bfb5` |
| --- | --- | --- |
| the last node was ready after | never, in singapore; 152 s in frankfurt | 99 s |
| loading | four regions, in 294 s | all five, in 325 s |
| the peak | not run | 95% of oregon's calls succeeded, 70% of virginia's, 60% of frankfurt's, and 15% of sydney's. Under 10% were on time |
| after the power cut | | almost nothing was read back in 175 s |

**The first showed two causes,** both since mended: [each loop dialled by itself](bugs/K9601-a-storm-of-dials-kept-a-region-out-of-service.md), and [a quarter of Tern's CPU went on choosing founders](bugs/X12002-every-node-chose-guests-founders-again-and-again.md).

**The second came into service, and then failed.** No generator saw a wrong answer, but all five had calls open when time was up. There is no merged verdict, since we did not fetch two of their results. Two of sydney's machines lacked many links for the first minutes.

- The machines were full: Tern took 151 of 510 cores, tunnels 103, and only 18% was idle. A commit took 85 ms.
- A node of sydney, the smallest region, had 2,700 connections, and Tern got under a third of its core. After the power cut, seven of them again had a full queue of connections. Every region waits to hear from the others before it confirms, so all five stayed down.
- Hosts made 3.6 million visits a second to copies that only waited, against 180,000 in the peak on large machines. On two of four nodes that we profiled it was 30 to 40% of the loop. So a backlog makes a host slower.
- The store's loop compares whole identities, with all their founders, at each look (`IdentityAgent.retiredByNeighbours`). That was up to half of its samples on a node with little else to do.

Next: a few connections between regions in place of one for each pair of loops, guests only on the nodes that hold their replicas, and copies that sleep until their link has room.

## The lobby at full size

`lobby.toml` on `6f70aa194`, on 15 servers and five generators of 8 cores, with buffers of 32 MB. That commit had [spare loops](spare-loops.md).

**The gate is no longer the wait, but the run is `UNSAFE` again: 37 million tentative updates had no verdict when time was up, where 32 million had.** Nothing was forked, lost or applied twice, and every actor was read back. For the first time it was not void.

| | [the second run](full-size-lobby.md#the-second-run) | this one |
| --- | --- | --- |
| the home's gate was shut after the heal for | about 35 s | under 10 s. Two pruned runs carried 198 MiB for 1,856 MiB of log, and the second left after 4.6 s |
| ordered a second under load, once it was open | 860,000 to 1.18 million | 1.0 to 1.2 million |
| in the stampede | 260,000 to 370,000 | 100,000 to 510,000 |
| with no load | 1.1 to 2.2 million | 740,000 to 1.03 million |

The far regions' backlog was 41 million after the heal, and fell to 25 million in 40 s. The stampede, which doubles the load, then took it to 48 million in 30 s. Far regions were hardly slowed for its first 20 s, while ordering all but stood still.

So two things stand in the way. **Ordering is too slow,** at 1.2 million a second where 1.65 are needed, while two fifths of the home's cores are idle. And **the home's own copy starves the sequencer in a surge:** they share a loop, and the threads that order and rebase fell from 1.2 cores to 0.2. Neither was profiled, and why ordering with no load was slower than before is not traced.

After the home's kill, far regions were slowed for 40 s, and singapore had three quarters of its calls refused for part of that. 4.4 million calls failed.
