# Overload and slow storage

All runs are `./tern bench FILE --loops 1 --heap-mib 768`: three nodes a region, on eight cores that they
shared with the generator and with other work, and on a busy disk. Each figure is from one run. No run had
a safety violation.

## The problem

A host ran each call as it read it. Calls beyond its capacity waited in the sockets, where their
two-second clock had not started, with heartbeats and the store's replies stuck behind them. Clients
timed out, sent again, and replaced the silent connections. Under 1.9 times its capacity a region's goodput
fell to nothing within 17 s, and was still nothing 13 s after the load had gone.

## The design

Refusing when the loop has had no idle moment was rejected without a trial: a loop at 100% that keeps up is
healthy, and so is one that is warming up. The signal is how long calls wait, so they must wait where the
host can see them.

**`AdmissionQueue`.** Calls run as they are read for 5 ms of a turn. The rest queue, and get a slice in each later
turn, so the sockets are always read. Nothing is refused until a call has waited 750 ms, not counting pauses
of the process. From then until the queue empties, whatever has waited 50 ms is refused. A single threshold
would have to be long for bursts and short for retries, since a caller pays it at every attempt. The
thresholds are reasoned, not tuned.

I guessed that this was all. But the intake sees only work that is done in the call's own turn, and two kinds
are not. Each still collapsed the region.

**A hot actor** runs its calls together, just before the commit. Under twice the load each run was twice the
last, the host was dropped, and the actor went on to do the same to the next. Now `OwnedActor` runs its queue
early once that would take 10 ms.

**A cold actor** runs its call when the store answers. `PendingReads` multiplies the reads outstanding by what
recent ones cost the loop, and refuses cold calls from 300 ms owed, and then from 40 ms until a calm second.
Just after it has taken a shard, a host [bears 750 ms](moving-shards.md).
My first try had one threshold, 150 ms, and no memory. It kept the goodput, but a host was dropped, only
99.6% of attempts were answered in 2 s, and recovery took 7 s.

## Twice the capacity

Handlers burn 0.5 ms, and clients retry three times, 200 ms apart, with no jitter and no budget. The ceiling
is what the loops could serve if handlers were all that they did. Goodput is successes within 2 s, in the
worst 10 s.

| workload | ceiling, calls/s | offered | goodput before | goodput after | attempts answered in 2 s |
| --- | --- | --- | --- | --- | --- |
| `overload` | 5,530 | 11,800 (before: 10,500) | 0 | 4,790 and 4,700 in two runs (85%) | 7% before, 100% after |
| `overload-hot` | 2,000, and 2,040 cheap reads | 6,100 | 580, with the intake alone | 3,530 (87%) | 16%, 100% |
| `overload-cold` | 6,000 | 11,900 | 66, with the intake alone | 5,530 (92%) | 37%, 100% |

After the fixes no host was dropped and no store leader changed during the load, and calls were on time again
within 2 s of its end. In `overload` the worst window is the first: one second of it fell to 2,800, because
the 750 ms of waiting calls are refused together. Later windows hold about 5,200.

`overload-cold` missed rule 7 *before* its flood, with 98.3% on time where 99% is needed. The machine's load
average was over 30; I did not run it again.

## Cheap calls

`overload-cheap.toml` has handlers of 50 µs. It offers 106,000 calls a second, and with their retries each loop reads about
115,000 attempts a second. These runs had a virtual machine of 8 cores to themselves and the generator, with `--heap-mib 2048`.

At first goodput fell to 15,000 to 30,000 for up to 15 s, with waits of 5 s and more. I took that for the generator's failure. But the intake gave
calls twice the time of the loop's other work, and counted reading the flood as such work. Turns grew long, each read only so much, and the
rest aged in the sockets. Now reading is discounted.

While it sheds, a host also turns away at the door what its queue could not start in time. My first version of that was no better than
nothing: a slice that only shed made calls seem slow, the door closed, the queue emptied, and shedding ended, again and again. Now it ends after 250 ms of calm.

| build | lanes | verdict | goodput in each 10 s of the flood |
| --- | --- | --- | --- |
| before | 1; 2 | void, and missed rule 10, both times | within 2 s, at worst: 21,400; 18,000 |
| before, on a faster machine | 2 | passed | 38,500 at worst |
| the first version | 3 | void twice, once with rule 6 missed | within 2 s, at worst: 28,900; 28,800 |
| now | 2 | void twice, as 1.2 and 1.7% of calls left the generator late in the first 10 s | 40,200, 42,200, 43,700; 40,200, 42,800, 44,300 |
| now | 4 | **passed twice**; the generator then takes more of the machine | 37,300, 36,300, 37,400; 36,400, 38,700, 39,800 |

What is its best? A single second flatters, as calls count in the second that they were scheduled for, and a growing queue lends to it: such
seconds reach 53,000. So on `b5b12e1` we raised the load in seven steps of 12 s, from 1.3 to 2 times the calm rate. The best step served 42,300 a second.
The flood on the same build and machine passed with 38,000, 38,800 and 39,900: **90% at worst**.

The other three files passed on the same build, with 4,960, 3,500 and 5,500 calls a second or so.

## Whom to shed

At first shedding was blind, so a hot actor's neighbours on its loop were refused with it. Now, once a call has waited 50 ms, `LoadShares` adds up
for each 100 ms what each actor and each caller asks of the loop: the usual cost of a call for each that arrives, and the time taken by each that starts.
A call's heat is its actor's share plus its caller's. One that is cooler than the average call by 0.05 is *light*. A light call is let in while others
are turned away, and may wait 1.2 s, which outlasts the backlog with which shedding begins. Every other call fares as before, so an even load is shed as it was.

Light calls may be too many as well, so they are let in ahead of others only for three quarters of the loop's time. The queue stays in order.
A queue for each actor, served in turn, was rejected without a trial, because it does nothing against a caller that floods many actors. So was a fixed share above which
an actor is hot, which starves a popular lobby while somebody else floods.

In `AdmissionQueueTest`, at four times the capacity, all 4,000 calls of the neighbours are served, beside a hot actor and beside a hot caller.
These are virtual times, and the thresholds are reasoned, not tuned. The tables above were measured before this change.

## Slow calls

A call of 250 ms keeps the run limit, and no run can be cut short. Such calls [stalled a region](bugs/L10-slow-updates-are-never-shed.md), because every other call
needs several turns, and each turn ran another slow one. `SlowCalls` stands where code is run, since many calls run only when the store answers or a commit leaves.

- Once runs have had 100 ms of a turn, no more begins in it.
- After a run of 40 ms or more, the loop rests from its like for half as long, up to 200 ms. Its like are the calls of that actor or player, and those of a method that two of them have made slow in the last two seconds.
- An actor's calls wait in their order. Those with least against them go first, and what has waited 600 ms is refused. A task that has begun only waits.
- For two seconds after a slow run, sequencers order beside the loop.

Refusing at once would be simpler, but a pause of the process or a cold compiler looks like a slow run. The thresholds are reasoned, not tuned.

## Slow storage

`workloads/storage.toml` needed no change to the system. It was run twice, with other changes in between.

| | first run | second run |
| --- | --- | --- |
| one slow disk, the leader's; then a follower's | 0.03 and 0.00 s lost | 0.04 and 0.02 s lost |
| requests a second to the store: healthy, then all disks slowed to seconds or hung | 1,300, then at most 24 | 700, then at most 23 |
| the busiest second after it returned, against the healthy rate | 1.06 | 1.0 |
| attempts answered or refused within 2 s | 100% | 100% |
| p99 of tentative calls, in the median second: healthy, then slow | 6, then 5 ms | 6, then 5 ms |
| the same in the worst second | 9, then 18 ms | 9, then 12 ms |
| the verdict | passed | **missed rules 7 and 8** |

The misses:

- In 3 of 15 seconds of the first run, the tentative p99 was over 1.5 times the worst healthy second. I do
  not know why, and the report has no p99 over the whole fault.
- In the second run, calls that wait for a disk took 100 to 200 ms in *both* regions from 86 s, 4 s before a
  fault began, while tentative calls stayed at 5 ms. That points at the one real disk, but is not proven.
- The second in which the store returned had a p99 of 152 ms in the second run's last fault, and 84 ms in the
  other region after the first run's hung disks.

**Later: a race in the file.** On a machine of its own it missed rules 8 and 9 in 2 runs of 6. Both times virginia came back at
second 120, not 105. The hung disks took 15 s a sync, in a fault of 15 s. A sync that began in the fault's first milliseconds ended just before the
fault did, and the next one hung for 15 s more. Slow syncs are now logged. In 7 of 15 later runs the log shows just that on one replica, which does no harm.
On two, which we infer for the misses, there is no quorum whatever the store does. The syncs now take 15.5 s, so each disk hangs a little longer than it did, and once.

Eight runs of eight then passed, on `2cdc665`. The miss of rule 7 above did not recur in any run on a machine of its own.

| over the eight runs | |
| --- | --- |
| one slow disk, the leader's; then a follower's | at most 0.02 and 0.00 s lost |
| requests a second to the store, healthy | 483 to 498 |
| the busiest second from the first stall to the end, against that | 1.01 to 1.04 |
| attempts answered or refused within 2 s | 100% |
| p99 of tentative calls in the median second, slow against healthy | 0.89 to 1.02 |
| the same in the worst second | 1.03 to 1.45, and once **1.75** (4.1 ms) |
| their worst p99 in the five seconds after the store returned | 2.5 to 7.0 ms, which is **up to 3 times** the healthy one |

With two of three nodes killed, so that the store had no quorum, the survivor sent it at most 9 commits and
checks a second, where it had sent about 230.

## Sockets at a hot actor

All of the above was shown with Java clients. Through sockets, a lobby at three times its load [served nothing, and stayed so](bugs/X10402-an-overloaded-lobby-serves-nothing.md).
The rule since then: work is admitted before it is paid for, at the rate that it can be finished; nothing is begun for a caller who has gone; and every retry has a backoff and a budget.

**A copy sheds its own line** (`BacklogShedder`). It serves a run for 1 ms and holds the rest, so the host's intake saw a millisecond of each run, and the line grew until every call ran as its time ended.
To have the intake pay for whole runs was rejected without a trial: 256 updates of 1 ms would hold the loop, and its heartbeats. Repeats that one read sets free go in slices too, under the same rule.
A repeat whose verdict is in the archive is refused while such reads queue for over 250 ms. In one trial without that, repeats still timed out 25 s after the load had gone; that those reads were the cause is inferred.

**A gateway follows what the actor finishes** (`ActorWindows`).

| option | verdict |
| --- | --- |
| 256 calls for each actor | A trial ended the collapse. But an actor 300 ms away would get 850 calls a second from a loop. |
| The measured rate, times a target wait | Not built. It needs the wait of an idle actor, which a slow disk or a move changes, and it then spirals down. |
| **No bound until the host refuses, and then nine calls for eight that end** | Chosen. It assumes no rate or distance, and costs nothing in calm. |

Only refusals that say that the host is behind close it (`LackOfTime`). One for a limit, such as full reminders, may depend on the call, so it gives its room back.
It is kept for each method, since a copy whose journal is full still answers queries. Its first version forgot after 500 ms. A window that has been emptied takes about eight waits of 100 ms to fill the line again, so it lapsed each time, and the host was sent twice what it finished.

**A call bears its deadline** (`CallDeadline`). The region's date may be seconds off, so the call has its sender's own time, and what is left. A host takes the quickest call of a connection in the last 5 to 10 s to have come at once (`CallerClocks`).
That errs on the late side, unless the sender's clock has stood still. A caller that is told "too late" in time sends the call again without a deadline. It costs five bytes a call, or a run.

**Retries have a budget, on both sides of a socket.** gRPC's tokens would fail most calls of a busy client at one pause of its node, and would not bind a player who calls seldom. So retries are free for the first 2 s of an overload, and then there is one for ten answers.
An overload ends after 10 s with no refusal, or after 3 s if a call was answered meanwhile, so that [two pauses are not taken for one overload](bugs/X11701-two-short-pauses-fail-calls-at-once.md).
Only refusals for overload count, so a failover is ridden out as before. My first defence against clients with no budget was to tell their refusals 1.5 s late. That cut 70,000 attempts a second only to 52,000, and the lobby stayed down.
But the released clients give up a call whose refusal says `final`. So a node keeps the budget for them, and the delay is left for a client that heeds nothing.

**A gateway that is itself behind** let calls in up to 750 ms late, and then gave all of them up, in doubt. A third of the players got nothing, at the calm load. While it gives calls up, it now refuses from 250 ms.

### Measured

Three nodes of one core each, and 3,000 TypeScript clients. An update computes for 50 µs. The hot actor's node has one core for its host, sequencer, store and a third of the sockets. Each row is one run, with a surge of 20 s.
Capacity is the best 5 s of a rising load. The lobby answered 4,900 a second then, and confirmed 4,500.

| actor, clients | offered | served within 2 s, in each 5 s | attempts a second, at most | well after |
| --- | --- | --- | --- | --- |
| lobby, before | 10,500 | 1,930, 78, 0, 0 | 70,500 | not in 15 s |
| lobby, new clients | 10,500 | 2,845, 2,413, 2,997, 3,068 | 19,600 | at once |
| the same again | 10,500 | 3,418, 3,746, 3,259, 3,504 | 19,600 | at once |
| lobby, released clients | 10,500 | 3,138, 2,551, 2,845, 3,670 | 19,400 | at once |
| the same, at three times its capacity | 14,700 | 3,662, 3,299, 3,668, 3,529 | 30,400 | at once |
| one single-instance actor that can do 9,900, released clients | 29,800 | 5,475, 5,758, 6,460, 6,596 | 56,600 | at once |

No host was dropped after the fix. **The aim of 80% of capacity is missed: these runs served 61 to 79% of it, and 54% in the worst 5 s.** Reading a call from a socket and refusing it costs about 30 µs, two fifths of it in the kernel, with no large item in a profile.
So the gateway took 27 to 40% of the hot core, where it had taken 17. A lobby also runs its queued updates again in each rebase, on that same core. Nodes with a core for each loop were not tried.

One run overloaded 3,000 single-instance actors, with all three nodes on one core, so that the gateways filled first. It served 1,500 to 5,300 a second of a capacity of 8,500. Other work starved its generator, so it is void, and that case is not shown to hold.

The other queues and retries were read against the rule. Letters wait from 0.1 to 3.2 s, a task's calls from 0.1 to 30 s, and questions after verdicts from 1 to 4 s. None has more than one attempt open.
A watch's query and a trade's decision are repeated after a fixed 200 ms, one at a time, and the former within a twentieth of the loop. Those were left.

## Not done

- A call that is forwarded to another region does not take its deadline along. It has 1.1 s there.
- A gateway does not take back a call whose socket has closed, or that it has given up early. Such a call may still begin within its 1.5 s.
- An actor that answers nothing has no window. Its calls wait out their 1.5 s, within the gateway's bounds for all.
- A task's nested calls are refused like any other, which wastes the parent's work.
- A caller is a token's subject. In an open cluster it is a connection, so there all the HTTP clients of one gateway loop are one caller to it. The refusals of cold calls,
  and those for too many calls in hand, are still blind.
- A refusal is not free. The cheaper the calls, the more of the loop goes to refusing clients that retry
  without a budget. The Java client has one by default. A gateway refuses a hot actor's calls itself, but not those of many actors on one busy host.
- A sequencer's work is never shed, since its updates are already accepted.
