# Runaway code: woven checks, and force as the last resort

## The problem

An actor's code runs on a loop that hundreds of shards share. One letter whose update spun held that loop for ever. The loop's
heartbeats stopped, its shards moved, and the letter went with them, until every node of the region hung (case C1). A `join()` in a
task did the same (C3). Java no longer has `Thread.stop`, an interrupt ends neither a loop nor a `join()`, and code may catch anything.

## What a node does

1. **`GuardedType`** marks the start and end of every run: an update, query, hook, constructor, codec, interceptor, or one step of a task.
2. The **`Watchdog`** looks every 10 ms, and every 5 once it has seen a run. It charges a run for its thread's CPU time, and for each tick at which it sees the thread waiting.
   It never reads the time of day, so a paused process, a collection or a lack of cores is charged to nobody. Loading a class is free.
3. At `host.run_limit_ms` (400), it logs the actor, the method and the stack, marks the run as stopped, and interrupts the thread. A loop may
   be silent for about 600 ms before it loses its shards, so one stop moves none.
4. **`WeavingLoader`** has put a check at the start of each of the application's methods and at each backward jump, and has replaced
   `CompletableFuture.join` with a wait that an interrupt ends. The first check throws `RunStopped`. From then, or from when the run first reaches a handler,
   checks pass 10,000 times or for 30 ms, so that `finally` blocks can release what they hold. After that every check throws, which carries the stop out of any loop that catches it.
5. A run that has not ended after 60 ms is in the JDK or in a library. **`ForcedStop`** suspends the thread through the JVM's tool interface,
   sees that it is not within Tern's core, the logger, a class loader or a static initializer, and throws the stop into it. On Linux a signal wakes it from a socket.
   This ends a regular expression, an endless stream, an uninterruptible lock and a socket's read.
6. However the code ends, the run ends in `RunStopped`, and the interrupt is cleared. The thread is the loop's own, so nothing is left behind that could commit.

A run waits for a monitor of the application [in a way that a stop can end](bugs/E23-synchronized-ends-a-node.md).
Nothing ends a wait for one in code that is not woven, or a call that stays in other native code. The node then has that method of that actor
[quarantined](../docs/operating/quarantine.md), and exits with code 4 ten seconds later. **That case still costs one node.**

## The options, measured

`GuardBenchmark` (JMH, one fork, JDK 25) runs an update that changes a map and adds up an array. **The machine was busy**, with a load of 37 to 87
on 32 cores. Times are in ns: the mean, and in brackets the best one-second iteration.

| design | no array | 64 slots | 1,000 slots |
| --- | --- | --- | --- |
| no guard | 11 (10) | 25 (23) | 313 (297) |
| abandon the loop's thread: runs are only marked | 28 (19) | 48 (34) | 440 (416) |
| **marked and woven** | 23 (20) | 41 (39) | 907 (509) |
| abandon a worker: each run is handed to another thread | 9,526 (8,020) | 5,879 (5,375) | 7,780 (6,832) |

The cheapest workload costs [11 µs of CPU a call](peak.md), so 3% is 330 ns. Marking and weaving add 10 to 16 ns to a run, and a call is one
run, or a few if its actor is loaded or saved. A tight loop also pays about 0.2 ns a turn by the best iterations, and 0.6 by the means. So an
update that does little but loop over thousands of numbers can pay more than 3%.

Those figures are from before each loop also [watched the heap](heap.md). With that, at a load of about 30, the woven row is 19, 100 and 2,002 ns against
11, 19 and 285 with no guard. A run still pays about 10 ns, but a tight loop now pays 1.3 to 1.7 ns a turn, so an update passes 3% at about 200 turns.
So a loop that has no call and no `new` in it, and thus cannot fill the heap, now gets only the first check again. Other loops still pay for both.

A whole cluster pays 1 to 2%. These are calls a server CPU-second in `players.toml` at scale 4, on 32 quiet cores, with the two commits taking turns.
The later one also has the quarantine, the counting of failures and the rate limits.

| commit | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| `37cae350`, before | 107,840 | 106,199 | 109,105 |
| `592328c6`, after | 94,425, and missed the latency target | 105,313 | 108,132 |

The medians differ by 2.3%, and the last two pairs by under 1%. In the run that missed, the machine waited 69 s for its processors, against at most 2 s in the others.

**Handing each run to a worker** adds half a call's cost or more. **Abandoning the loop's thread** costs a good call no less than weaving does, as far as
these figures can tell, and we built no more of it than the marks. The thread owns the loop's sockets and shards, so each stop would be a failover. An
abandoned thread that spins also keeps a core until the process ends, so a player could use up a node by repeating the call.

**Force alone** would need no class loader. But a throw at an arbitrary instruction can break a structure that others share, and a loop that catches
`Throwable` swallows it: `WatchdogTest` hangs without the woven checks. So it is kept for code that has no checks, and it carries that risk there.
We did not try retransforming the JDK's classes: it does not change a method that is already running, and would not end a lock or a read.

```sh
mvn -q -Dquick -pl :tern-server -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java -cp "runtime/server/target/test-classes:runtime/server/target/classes:$(cat runtime/server/target/classpath)" org.openjdk.jmh.Main GuardBenchmark
```

## Bursts

Stops first ran back to back, 400 ms each. The audit had one player set a spinning reminder on 30 actors: a neighbour waited 4,446 ms, and calls of
the usual load went unanswered. Twelve spins of one multi-instance actor cost 3,796 ms, and the coordinator dropped the host.

Each thread now has `RunLimits`. For two seconds after a stop, the same method has an eighth of its limit, and after a second stop a fortieth, but at least 10 ms.
Other methods keep their limit until two have been stopped. It is then halved for each further one, down to an eighth. We did not try giving the loop a turn after each stop:
that needs a change at every place that runs code, and the loop would still spend nearly all its time on poison.

With this, on 3e689c14, the audit passed in its one run. The neighbour waited 891 ms for the reminders and 708 ms for the spins. Its slowest usual call took 1,981 ms, at a load of up to 80.

A short limit could reject honest runs, so it is hedged:

- Spinning shortens only the limit of runs that mostly compute, and blocking that of runs that mostly wait.
- One tick is charged at most half of a short limit, so a pause that shows up as CPU time convicts nobody.
- The limit stays at twice the longest run of the method that the thread has finished in the last ten seconds.
- Later stops do not prolong the two seconds. Loading and saving keep their limits.

## Which classes are woven

All that is in `host.apps` is woven. A node that is a process of its own also weaves each entry of its class path that has actors or interceptors, or
provides a service that they declare. It leaves the class path alone if Tern is packed into the same jar. An [embedded node](../docs/embedding.md)
shares its class path with its program, so those classes are not loaded again, and are stopped by the interrupt and by force alone.

## What went wrong

- We first told the quarantine of an unstoppable run 400 ms after its stop. By then the shard had moved, and a second node had begun the same letter.
  A wait that no stop can reach is now [told after 300 ms](bugs/T1-a-blocked-letter-ends-every-node.md), whatever the limit. Native code that computes is still told 400 ms after its stop, and so may reach a second node.
- The line that says why the node exits was lost, because the process halted before the log was flushed.

## What is left

- A burst can still cost a loop its shards for a moment. Code that only force ends takes 60 ms more for each stop, and two methods take a full limit each.
  So do a spin and a wait in one method: in that audit, two of three such letters were run again by a second owner.
- In a burst, an honest run that takes over 10 ms, and is much slower than its method's recent runs, is stopped. That is [no verdict](bugs/E11-a-cut-limit-bans-honest-players.md) on a player who has not been stopped before, nor at a sequencer.
  A player who can make a method slow without being stopped can keep its limit long.
- A run that takes 300 ms each time is never stopped. Such runs are only [spaced out](overload.md#slow-calls).
- A static initializer that is stopped leaves its class unusable until the node restarts. So it is [stopped](bugs/E14-a-stop-breaks-a-class.md) only if it fills the heap, or takes 25 times the limit.
