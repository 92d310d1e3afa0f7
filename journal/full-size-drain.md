# The lobby's drain at full size

`lobby-drain.toml` has five regions of three nodes and 750,000 updates a second. 22 million queue in a cut, and drain while the sequencer's syncs take 100 ms.
It ran with its generator on 24 virtual cores and one disk. **It misses its goal of 1.5 million a second, and updates are refused.** Each run was stopped 20 or 28 s after the heal, before its read-back.

In six first runs, ordering stood still for 3 to 6 s at a time and then crawled, and up to 86% of the updates of 5 s were refused.
We guessed at narrow windows, and at a region that cannot count as busy again once its results go through the slow home log. [This diff](full-size-drain-windows.diff) changes both. On a later build, in turn:

| | million ordered a second, over 20 s |
| --- | --- |
| without it | 1.10, 0.79, and a run whose measuring began too early |
| with it | 1.09, 0.84, 1.07 |

So it showed no gain, and was not adopted. Counters in the runs with it say where the limits are.

- The ordering thread had work all the time in two runs, and 76% of it in the third. On these shared cores an update takes it about 0.9 µs.
- The stall came when a far region declined its results, because its own commits took over 0.5 s. They were then logged at home, and every region's checkpoint waited for that. A far store then wrote each result twice, [and no longer does](results-written-once.md).
- With 5.5 million queued in a region, the first new view was stored 5 to 7 s after the heal. Verdicts wait for it. Over half of a rebase is the actor's own method, so 3 s is out of reach on these cores.

`hot-copy.toml` offers one copy 450,000 a second. With two regions and the generator on eight such cores, it took 322,000 to 342,000, nearly all late.

Three savings were kept for the work that they remove, and were not timed alone. Old results are deleted without being read back. A lent rebase reads the clock once in 16 updates. A run reads it once an update, where it did five times.

## What a drain waits for, with standbys

We took the ordering thread for the limit, and set out to bring it to 0.4 µs an update. It is not the limit, and was not changed.

| the bench's lobby | µs an update |
| --- | --- |
| `BatchExecution` alone in a JVM, woven, with a node's flags: the best and the median of 14 rounds | 0.30, 0.34 |
| the same with the JVM's own limits on inlining | 0.25, 0.28 |
| on a node in [a drain](results-written-once.md#what-it-gave), on a machine with more threads than cores | 0.53 to 0.62 |

Both profiles have one shape. The actor's method is 45%, its codecs 16%, the page of verdicts 6 to 8%, and the redo log 4%. So one buffer for results, or one entry into the guard, would each gain a few percent.
In that drain the thread had work 40% of the time. Counters in three runs showed what it waited for.

1. For 3 to 4 s after the heal no push reached a copy. The home's standby was catching up on the cut, and its gate held them. A region that is owed 80 MB gets no more verdicts, so the ordering then stood still.
2. The probe of a push that the cut had lost waited at that gate too, and only then was the next push built. It now goes at once. Pushes were then built 1 s after the heal, where it had been 4, but still waited at the gate.
3. The first rebase followed, for 1 to 8 s as the cores allowed. So the first verdicts came 5 to 13 s after the heal.
4. A far region's window for results was full a third of the time. It widens by the round trip, which includes that region's gate.

## The throttle after a cut

A backlog had 2.5 s of grace after a heal. From then on its region accepted four updates for five that were resolved. But verdicts come in bursts, seconds apart, so a drain that was well ahead refused up to a tenth.
Now the age that a backlog has at the heal is forgiven, and that runs out at a fifth of the speed of time, which is about what throttling would achieve. Only a backlog that is older than that is throttled.

A refusal that is like the last in its run takes two bytes, where it took eighty.

## One disk cannot hold it

On 32 quiet cores with one disk, which took 350 to 490 MB/s, both `lobby-drain.toml` and the half-length `lobby.toml` at 0.5 were bound by that disk. Commits took 4 to 10 s, and neither drained in time.
An update's journal and its result are 90 bytes, and six replicas log them. At 750,000 a second that alone is 400 MB/s. Six saves of the state, three times a second, add 108 MB/s at any rate.

There ordering all but stopped for 24 s. Every far store declined its results, and the home's window stayed at 1 MiB for each commit, while new updates were journaled with no window at all.
A window is now never narrower than 2 MB for each second that a write takes, up to 16 MiB. That was not tried on such a disk.

## Updates that were counted as lost

[The first run at full size](where-time-goes.md) seemed to reject 400,000 tentative updates as lost, on starved hosts. None was. On each host, in nearly every 10 s outside a fault, that counter rose by exactly the refusals for overload.
A refused update leaves a gap in its client's numbers, which the copy later recorded as lost. No generator had a rejection after a tentative answer. The report's 0.23% were the 107,433 that had no verdict in time.
