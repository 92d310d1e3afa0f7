# KN20. A call fails in a rolling upgrade

**Partly fixed.**

**Found by** `UpgradeIT`, which failed now and then, and a record of clients' requests.

**Showed** An update was refused with "the store or the actor's region did not answer in time". With each call timed, on four cores, the slowest one after a node's return took 1.1 to 1.7 s in each of four runs. A host gives an attempt up after 1.5 s.

**Cause** A node called itself ready as soon as its replicas had caught up, with none of a host's code loaded. The next node stopped 0.2 s later, and handed it hundreds of shards.
Opening the first took 300 to 550 ms, and the first update of a shared actor up to 700 ms more, while the JVM loaded classes and linked lambdas. The rehearsal of an election took a core at just that time.

We first suspected a lost word of release, a missed assignment, and the old owner's lease. Logs added at each showed that none of them held those calls.

**Fix** `CallRehearsal` opens every shard and makes each kind of call, in a private region of one host with a clock that leaps. Until that and the election have been rehearsed,
`/readyz?strict=true` says no, and the node gets no shard by choice. Shards with no owner are served at once, as before.
In four runs, the slowest call after a node's return then took 654, under 400, 722 and under 400 ms.

| option | result |
| --- | --- |
| Rehearse before the node starts | The slowest calls took 660 to 940 ms, since the election's rehearsal still ran beside them. Every restart, of a whole region too, took 3 s longer. |
| An AOT cache by default | Not tried. It must be made for each installation, and an upgrade of Tern starts without one. |

**Cost** About 2 s of one core at each start, most of which the first calls used to pay. Each step of a rolling upgrade takes about 3 s longer on busy cores.

A stopping node also refused the calls that came on a WebSocket while that socket's earlier ones were being answered. It now serves them, and tells the client by a heartbeat to keep new calls for its next socket.
The TypeScript and C# clients do. Only a client that keeps its socket busy for 2 s more is refused, or the socket could never close.

**Left**

- When a drained node exits, shards that are still on their way wait up to 750 ms for a lease that it no longer uses, and 300 ms for its answer about journals. Those were the two slow calls above.
- With standbys, tasks with steps abroad run out of time ([P-17](P-17-standbys-make-a-task-run-out-of-time.md)).
- In one of the nine stops of P-17's run with standbys, plain reads and updates failed too. Some calls to the node's region, made within 0.5 s of its turning unready, waited for 1.4 s or more.
  We suspected the stores that it led, but calls to most shards stayed quick. The logs point to its heir, which had been ready for 4 s and had yet to be given any shard back.
  It opened 348 in one second, on cores under 72% pressure. In the next 1.6 s its two host loops lagged for 1.0 and 1.4 s in all, and those of the other heir, with 168, for 0.2 s and less.
  So this looks like the first cause again, in a JVM that has been rehearsed but not compiled. `DrainPacer` spreads only the moves of a host with over 200 calls a second, though opening a shard costs an idle one as much.
  Pacing by the number of shards is the thing to try, and was not tried. The stall was not reproduced, and no test shows it.
- On cores that are starved, any call can still run out of time ([L9](L9-late-answers-at-a-restart-and-in-a-flood.md)). `UpgradeIT` failed twice in two runs, before this fix, on two cores that it shared with two spinning processes.

**Test** `UpgradeIT`, unchanged, and `CallRehearsalTest`. For sockets, `ManySocketsTest#andItServesACallThatComesBeforeItHasSaidSo`, the case after it, and "a call waits for the next node…" in each client.
