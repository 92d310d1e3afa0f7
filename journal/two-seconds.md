# Two seconds: why answers were late

Promise 2 gives a call 2 s. The audit missed that in three scenarios, and by far more once nodes that were starting were
counted. We listed every late attempt of its record with its node, and sorted the slow refusals by their reasons.

All runs are on virtual machines of 8 cores, one run each. That is too few cores for 9 to 15 nodes and the callers: load
averages were 20 to 36 throughout, before and after.

## What we found

1. **There was no slack.** A host refused at 1.7 s and the HTTP gateway at 1.8 s, so a stall of 0.2 s anywhere broke the bound.
2. **Calls waited for what was known to be away.** In `ownership`, 70,000 first uses of a name each waited 1.7 s for a directory
   that had been cut off for many seconds. A joining node, which knew no region, held each call for 1.8 s. Every waiting call
   is a connection, so these also caused floods of new ones.
3. **The clock started when a request was read.** A cold JVM reads slowly.
4. **The machine was starved by compilers.** The callers themselves stood still for up to 1.8 s.

## What changed

| | before | now |
| --- | --- | --- |
| a host, for a forwarded call; for its own | 1,350; 1,700 ms | 1,100; 1,450 ms |
| the HTTP gateway; the Java client | 1,800; 1,900 ms | 1,500; 1,700 ms |

Going lower would refuse calls that a failover serves: after a freeze, those from other regions take up to 1.4 s.

- After 3 s without a word from the directory, calls that need it are refused at once (`Silence`). Requests are still made, and the
  first answer ends that. A shorter time would refuse calls during an ordinary election of the directory's leader.
- A node that knows no region refuses at once. A gateway that is behind takes its lag off the deadline, and from 750 ms refuses
  (`Punctuality`). The kernel can say when a socket's data came, but that is a system call for each request, and only on Linux.
- One request is taken through HTTP and JSON before the port opens (`Rehearsal`). We did not measure this one apart.
- A local cluster with more nodes than cores runs without the optimizing compiler, as do the short commands of `./tern`.

## Results

Answers after 2 s: from nodes that the audit counts, and from those that were starting or joining. It allows one in 10,000 of the first.

| scenario | before | with the server's changes | and without the compiler |
| --- | --- | --- | --- |
| `handovers` | 3,403 and 5,087 | 1,819 and 2,433 | **0 and 0**; passed |
| `ownership` | 1,119 and 15,660 | 2,597 and 3,870 | 92 and 10,093; passed |
| `links` | not run | not run | 0 and 0, the worst 1.81 s; passed |

On 16 cores, with the compiler, `ownership` had **no late answer at all** in 1.1 million, the joining nodes' included. The worst took 1.69 s.
But a later build, `b5b12e1`, **failed it** on a slower machine of 8 cores: 171,194 late, all but 19 while the callers themselves stood still, for up to 8 s.
`handovers` failed there too, with 2,845 late, all in such stalls; `nodes` passed.
`ownership` then failed alike on a third machine, and on the second with the very build that had passed on the first: about 200,000 late each.
So it is the machines and not the build. Eight cores are too few for those two scenarios. The slower code of a node without the compiler may well
make that worse, and we have no run with it on those machines.

We expected the server's changes to be enough. They took the refusals of `ownership` at 1.6 to 1.8 s from 67,000 to 6,000, but no deadline
helps a caller that is not running, and the middle column is worse in one place.

## Open

- A frame on a WebSocket gets its 1.5 s from when it is read.
- A call to a node whose machine has lost power breaks only when the caller gives up. No server can mend that.
