# Sight: sampling on the host, gathering on demand

A call costs about 11 µs, and the figure that matters is calls a CPU-second. So the question for each part was
what it costs a call that nobody is looking at.

## Latency by method

| option | a call pays | verdict |
| --- | --- | --- |
| a Micrometer timer | a look-up by method, a second reading of the clock, and atomic updates shared between loops | not built |
| a plain histogram for each loop and method | the look-up and the clock | not built: the hottest actors would need sampling anyway |
| **sample, and weigh each sample by the calls skipped** | one count and two comparisons | chosen |

A fixed rate, such as one in 64, shows nothing on a quiet cluster, which is where people first look. So the gap
follows the load: every call up to 256 a second a loop, and about that many beyond. Gaps are random, or a client that
alternates two methods would hide one. The same samples find the hottest actors. The price is that a rare method on a busy loop is
seldom seen. Refusals, commits and the backlog are counted exactly, since they are rare or come in batches.

Buckets are fixed, because a region's percentile needs its nodes' histograms added up. Micrometer cannot take a finished
histogram, so those three go to the Prometheus registry beneath it.

## What it costs

`players.toml` at scale 1, at `aa3e0fe`, with and without that commit and `33edcf5`. Nobody was looking, and no call was traced.

| calls a server CPU-second | with | without |
| --- | --- | --- |
| in turn, on 16 cores of a machine whose other 16 were busy: round 1 | 76,814 | 101,784 |
| round 2, in the other order | 82,474 | 89,220 |
| round 3 | 93,126 | 86,945 |
| both at once, on the busy cores: pair 1 | 101,987 | 91,412 |
| pair 2 | 112,845 | 109,698 |
| pair 3 | 91,312 | 91,927 |
| pair 4 | 83,975 | 84,950 |
| pair 5 | 117,336 | 111,710 |

Rounds 1 and 2 looked like a loss of 25% and 8%. But neighbours move this figure by that much ([security.md](security.md) met the same), so the
two builds were then run side by side, to share their neighbours. Those ten runs were void or late on the overloaded machine,
and pairs 1, 2 and 5 carried only 62%, 92% and 98% of the load. None of this resolves a few percent. A share within one run does:
**0.27% of the nodes' CPU** was in the two `sight` packages (84 of 31,136 samples over 30 s; async-profiler, the compiler's
threads left out; the run was too late to pass). That leaves out the few counts in other classes. The cost of a traced
call, and of an open console, was not measured.

## One view of the cluster

- **The browser could ask every node.** It would need a route, a certificate and a prompt for each of 200 nodes.
- **Heartbeats could carry the figures.** They would cost when nobody looks, and slow the messages that failover rests on.
- **Chosen: ask on demand, in two steps.** The node asks one host in each region, which asks that region's nodes and adds
  them up. So one report a region crosses the WAN. It runs on a loop of its own, since JSON for 200 nodes would make calls late.

Each loop keeps five minutes of history, because an operator opens the console after the trouble began. A region whose link
is silent is not asked, so the console is quick in a partition. A link is drawn from both ends' reports, and one
function words the problems for both the page and `tern status`.

On 15 nodes in five regions, the first report took 2.1 s and the next 0.5 s. With three nodes killed and one paused,
reports took 4.0, 2.2, 0.6 and 0.6 s: a node found silent is waited for only briefly after that. A region of 200 is tested
with real sockets and made-up reports, in one process, and not on 200 machines.

## Traces

A trace is three longs after a flag bit that shares a byte with `moveHere`, so an untraced call is no longer on the wire. A host swaps
its own span into the call, and forwards and tasks then carry it with no code of their own. Letters do not: they are
stored, batched and repeated, so a trace would have to go to disk with each.

## Wrong guesses

- That an actor whose samples add up to its calls had been counted exactly. A random gap is sometimes 1, so cold actors
  could be listed as hot. Now a period is exact only if no call in it was skipped.
- That a linear scale would do for times. The first second after a start flattened the line for five minutes.
- That the assignment lists a region's nodes. It forgets a dead host within a second, which would make a region look
  whole, and it never has nodes that only store. The census remembers the first, and learns the second from the store's clients.
