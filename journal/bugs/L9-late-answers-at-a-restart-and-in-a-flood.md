# L9. Answers take over 2 s at a restarted node, and in a flood

Mended in part, and **still open** for connections that a starved loop has already taken.

**Showed** A node that shares one core restarts under 4,000 players, and 6,443 answers take over 2 s, up to 7.4 s (promise 2). At a warm node, 4,000 busy
connections made 40 of 1,589 other answers late. None was wrong. P-8 is the same bug.

**Cause** Every connection went to a host loop at once, and only that loop could refuse. A node took calls while it opened its shards with cold code.
And calls over a WebSocket took no account of the time that they had lain unread: they were 82% of the late answers in the check's `restarts`.

**Fix** Socket calls pass `LoadShedder`, as others do. `WarmUp` refuses calls and hellos until the node is ready, or has kept up for 3 s, or 20 s have passed since it learned its region.
A loop takes 16 new connections a turn from its `AcceptQueue`, and the accepting thread refuses a call that has waited there for 750 ms.
A loop that is behind writes a lone answer at once, and ends connections that have eight requests open.
HTTP and WebSockets are now served by a loop of their own beside each host loop, with `MirroredRoutes`. It runs no actor and opens no shard, so it can refuse what its host is too busy to answer.

**Test** `LateCallsTest`, `AcceptQueueTest` and `TernNodeTest#aCallIsAnsweredThoughNoHostLoopGetsATurn`, which fail without the fix. The rules by which a warm-up ends, and those of a loop that is behind, have no test of their own. The reruns were all on a busy machine.

- The flood: 3 late answers before the last rule, and none in one run with it. Its flooder does not reconnect.
- The restart under 4,000 players: none in 7 of 9 restarts. The others had 108, up to 2.1 s, and 1,390, up to 2.4 s.
- The check's `restarts`: none in one run. In another, whose cores were saturated even before any fault, 401 were late, and R6.b broke too. Before the fix it had 641, 3,410 and 1,052,
  which followed the time that the nodes took to become ready, and so show no regression.
- With loops for HTTP alone, `restarts` had none in one run, where the last two had 151 and 40. The restart under 4,000 players is **not mended**: on a busy machine, four restarts had 6,250, 0, 227 and 5,871 late answers,
  up to 3.1 s and nearly all refusals. Beside them, one restart without such loops had 1,858, up to 2.3 s.
  On a quiet machine, side by side, nine restarts with such loops and twelve without had no late answer. The slowest took 1.6 s and 1.9 s. So that case is neither better nor worse, as far as we can tell.
- After [`tern train`](../jit.md), on four cores of a busy machine, the first restart had 12,110 late answers, up to 3.2 s and nearly all refusals.
- [A slow start](../jit-slow-start.diff), which lets a waiting crowd in only as the HTTP loop keeps up, had 9,015 in its one run, and was not kept. It still let in 13,000 calls,
  so it may never have engaged: it needs 1,000 calls to be refused during the warm-up. Nearly all the late answers came after the warm-up, so a better trigger is worth a trial.
- Two more restarts on a busy machine had 16,075 and 15,151, up to 3.5 s. In the second we read each thread's CPU time. The node got a quarter of its core, and its HTTP loop 4 to 8%,
  as did each of the accepting thread, the host's loop and the compiler. If a refusal takes 40 µs, a pass over 4,000 connections then takes 2 to 4 s. So admitting fewer calls would gain only about a quarter.

**Seen in a test** `SocketTest#aSocketsUpdatesOfAMultiInstanceActorKeepTheirOrder` had one of its 300 updates in doubt in one whole run of two, with no reason logged.
Repeated 150 times in one JVM on busy cores, it failed only the first time, with "this node is behind". Its node is started in the test's own JVM, and rehearsed nothing. `TernNode.awaitReady` now does. On three cores under a load of about 40, that case alone was refused as too far behind in every run. It failed once more in a whole run under a load of 230 on 32 cores. Beside the rest of the suite alone, its 300 updates took 0.28 s of the 1.4 s that they have.
It failed likewise under a load of over 100, after updates came to be pooled. Its own are not pooled, and as the first case of a JVM on a quiet machine they took 0.42 and 0.44 s. Its limits are unchanged.
It failed a third time in a whole run under a load of over 100. It is the ninth case of its class and loads hardly a class, so cold code is not the cause there. In 12 runs under a load of 120 it took 0.25 to 0.9 s.

**Left** A request on an open connection is late if the HTTP loop itself is starved, as when thousands of connections share a part of one core with cold code. `LateCallsTest.aCallOnAnOpenConnectionIsAnsweredInTimeThoughItsLoopGetsNoTurn` is expected to fail, and does so every time. `./tern bugs L9` shows it with real nodes in some restarts.
Answering from another thread is not safe, since the loop may close the descriptor meanwhile. Under TLS the accepting thread refuses nothing.

**Cost** A restarted node passes on no calls over HTTP for its first seconds. Socket calls are refused or given up by a node that is behind. A proxy that pipelines loses its connections to such a node.
Each host loop has a second thread, and every call over HTTP crosses threads; what that costs in speed was not measured. That thread has its own allowance for slow clients. `tern_host_open_calls` no longer counts calls over HTTP.

**Attacked** A flooder that opens each closed connection again made no answer late in one run: the slowest of about 1,000 took 1.7 s. A node that was restarted in a cut-off region took tentative updates 3 s later,
and `./tern audit --quick` passed. By reading, each new refusal is given before its call is passed on, a call that is given up is in doubt, and a warm-up holds back no operator's request.

The loops for HTTP were attacked by reading, and with the quiet restarts above. They stay, since without them a call to a stuck host loop gets no answer. The watchdog guards whichever thread runs an actor's code,
and responses have one budget for the node. But a stall of such a loop was not logged, and now is. That has no test of its own.

**Found by** The reviewers of `675720e5`.

**In a failover** calls waited 3 to 5 s over their retries, at full size. One cause was a shipper that bore a frozen holder's node for 2.5 s, and is mended: `GuestLeaderSearchTest` fails without the fix. It costs a few small messages a second while a holder takes over 400 ms to answer.
The other is open: a task needs a dozen turns of an heir that is full. [The journal](../failover-waits.md#waits-of-three-to-five-seconds) has both.
