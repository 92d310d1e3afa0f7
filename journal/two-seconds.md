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

- After 3 s without a word from the directory, calls that need it are refused at once (`CircuitBreaker`). Requests are still made, and the
  first answer ends that. A shorter time would refuse calls during an ordinary election of the directory's leader.
- A node that knows no region refuses at once. A gateway that is behind takes its lag off the deadline, and from 750 ms refuses
  (`LoadShedder`). The kernel can say when a socket's data came, but that is a system call for each request, and only on Linux.
- One request is taken through HTTP and JSON before the port opens (`HttpWarmup`). We did not measure this one apart.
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

## A second look: cold and starved nodes

A later audit missed the bound in eight scenarios, mostly in a node's first seconds. We sampled the CPU by thread, and sorted the slow answers by their reasons.

1. **A local cluster starved its callers.** Each node has a session of its own, and Linux shares the CPU out by sessions. So all the callers together had
   the claim of one node, while they needed 1 to 1.7 cores. Nodes of a crowded cluster now yield, and three of them weigh as much as the terminal.
   This changes `tern up`, and nothing in production. It leaves the nodes less CPU, but also makes the callers' own clocks keep better time.
2. **Cold code is interpreted.** In the first 3 s of load, 42% of the loops' samples were in the interpreter, and 11% in the JVM itself. The rehearsal now has 300 rounds,
   so that HTTP and JSON are compiled before the port opens. We did not measure this apart. The path through a host is still cold.
3. **A new connection waits twice,** to be adopted by a loop and to be read. Its first call now counts from when it was accepted.
4. **A loop that is behind is late with its deadlines too.** Answers that said "time ran out" came after up to 2.4 s. For 2 s after a lag, calls are
   now given up earlier by twice the lag, and by at most 0.6 s. A loop's first 5,000 calls are watched in the same way, since they are let in before any lag shows.
5. **The deadline and its response each waited behind the loop's tasks.** Old calls are now also given up when a socket is read, and a 504 is written at once.

These are answers after 2 s, in every run that we made, on virtual machines of 8 cores. A row is one machine. The changes add up from left to right.

| scenario | before | with 1 to 3 | and 4 | and 5 |
| --- | --- | --- | --- | --- |
| `join-leave` | 1,253 | 177 | 8; passed | 0; passed |
| `handovers` | 2,719 | | 170 | 0; passed |
| `combined` | 3; passed | 36 | | |
| `combined`, another machine | | | | 0; passed |
| `links` | | 1,336 | 17; passed | |
| `links`, another machine | | | | **1,121** |
| `full-disks` | | | | 0; passed |
| `disks` | | | | 0; passed |
| `backup` | 0 and 0 | | | |
| `backup`, another machine | | | | 0; passed |
| `ownership` | | | | **78,607** |

The first of the two runs of `backup` failed later on a port that the second had taken, which was our mistake.

We expected the first three changes to be enough. In `combined` they made it worse, perhaps because the nodes then had less CPU.
Giving up early may cost service: with change 4, `handovers` served down to 97.0% in a fault, against 99.35% before, though with change 5 it passed.
One run of each cannot tell that from chance.

**`links` and `ownership` still miss the bound on 8 cores,** at load averages of 39 and 49. In `links` every late call overlapped a stall of its caller, and in `ownership`
all but 202 did, with stalls of over 4 s. They also missed their bounds of service: the worst region served 94.1% and 99.0% with no fault.

We did not try the JDK's cache of loaded classes. It needs a training run with the very class path, and holds no compiled code.

## Open

- Time in the kernel's queue of connections, before a node accepts one, is not counted.
- One turn that holds a loop for over half a second makes answers late, since only that loop can write them.
- A frame on a WebSocket gets its 1.5 s from when it is read.
- A call to a node whose machine has lost power breaks only when the caller gives up. No server can mend that.
