# A node that returns, and a rolling restart

A region should stay 99% on time while a killed node returns, and a rolling restart should fail no call and stay 99% on time too. [Pacing the shards](moving-shards.md) had not
been enough, and at full size a rolling restart had failed 3 million calls. **We found and removed three ways in which such calls fail. The aim of 99% is still missed, and on one
machine the new code was no better than the old, and more often worse.**

Every run here is frankfurt cut out of `peak.toml`: three nodes, 2.2 million actors and 33,000 calls a second. The busiest node is killed at 50 s and started at 70 s. The three nodes are then
restarted at 110, 150 and 190 s. That is harsher than a large region's kill, since a third of the capacity goes. *Old* is `687bd790`.

## Why calls failed

On one machine no rolling restart had ever failed a call. So we gave each node a virtual machine of 4 cores, where a link carries about 210 MB/s and a snapshot 60.

| run | build | what happened |
| --- | --- | --- |
| 1 | old | No call failed in the restart. Two of the three stops took 16.6 s. One machine lost up to 14% of its time to its hypervisor, and 3 to 6% of calls were late before any fault. |
| 2 | a quicker stop, and paced catching up | The killed node was still fetching a snapshot at 110 s. The first stop left no majority, and 40% of calls failed for 10 s. |
| 3 | the same | One follower had taken no entry since the loading. The kill stopped the region for 25 s, and a stop did so again. |
| 4 | and heartbeats that go on, and waiting to be spared | A follower again needed snapshots from the loading on. Two stops waited their 20 s in vain, and 178,000 calls failed. |
| 5 | and a log that is kept longer, a slower drain and the rehearsal | No follower needed a snapshot. Three calls failed in the whole run, all tentative updates lost with a host. Stops took 2.0 to 2.3 s. |

Runs 2 to 5 loaded their actors about a third faster than run 1, or more, which is probably why a follower fell behind in them. We did not rule out that the pacing helped it to. The old code has lost
a follower in the same way at full size. These runs did not cut the power and read back at the end.

**A slow follower lost the log while data was being loaded.** A leader kept its log for a follower only while that was under half the size of its last snapshot. During a load the log is as large as the data, and
the last snapshot is far smaller than both. The follower then fetched snapshots for minutes, and the group had no slack when the faults began. A follower that still answers is now waited for until the log is twice
the size that the data has at that moment (`00c73245`). The price is disk, still bounded by a quarter of what is free, and a longer wait if a majority comes to need that follower. `SlowFollowerTest` covers it.

**JRaft could stop serving that follower for good.** When the log is dropped with appends in flight, their answers make JRaft forget that it is sending a snapshot. A refused heartbeat then has it begin another, which throws
before the next heartbeat is scheduled. Tern offers no snapshot to a follower that answers no heartbeats, so nothing more happened. We have the exception from run 3, and the rest is from reading JRaft's code.
Such a refusal now starts no probe, and a follower's other answers count as signs of life (`70ed5487`).

**A node stopped although its group needed it.** A stop waited up to 15 s for a snapshot that was being written slowly on purpose, with its replica already closed. At full size a start takes 25 s more, so the next
zone could stop first. The snapshot is now hurried (`ca1d8609`). A stopping node also keeps its replicas, for 20 s at most, while a group that is being written to would have no caught-up majority without it (`7598f74c`).
We saw that wait run out in run 4, and end well only in its test. Operators should still wait for `/readyz` between nodes, and now allow a stop 45 s.

## Why calls were late

**A new leader loaded its classes while everyone waited.** The JVM's log of classes showed a handover of about 100 ms, during which the successor loaded 186 classes. A store node now has a private group of two
elect a leader, commit and hand over, once as it starts (`e7f1f775`). That takes a second or two in the background, and a few files in the temporary folder, and the log names it as the group `rehearsal`. A new leader also answers those who have
just asked for it, where they used to ask again after 40 to 90 ms. In the one handover that we traced afterwards, the successor served after about 25 ms. **Most calls of the next half second were late all the same.** The leader's code was still being
compiled, on a machine whose threads were waiting for its 4 cores.

**A drain gave a cold host a third of the region in 1.5 s.** In run 3 a host that had had no shard since its start was then late for 7 s. A step of a drain is now at most a sixteenth of what the lightest host
carries, and the whole takes 8 s at most (`4c32d005`). Beside warm hosts it is as quick as before. No later run had so cold an heir, so only its test shows this at work.

**A leader sent a backlog as fast as it could,** ten megabytes at a time, and its loop stalled for 25 to 46 ms meanwhile in run 1. A follower that is far behind is now sent twice what the log grows by and 32 MiB/s besides, unless commits
have stopped (`d01e0140`). The first version threw away credit beyond 256 KiB, which would have slowed a follower under large commits. Run 2 had that flaw.

In run 5 the worst 10 s of the return had 1.5% of calls late, against 0.2% before the kill and 1.2 to 2.2% while the node was away. The first two stops had 8% and 4% late in their 5 s. The third says nothing, since one machine was then losing 38% of its time.

## On one machine

Each run had a virtual machine of 8 cores for all three nodes and the generator. *New* is `00c73245`, which also has other changes of the same day. One of those lengthened the beat from 4 to 6 ms, which left less slack and [has since been undone](wake-ups.md#the-beat-went-back-to-4-ms).
*Leader first* is the same with `965ccaf5`, which hands over leadership before the shards, so that a new leader does not begin just as its node inherits cold actors. The runs of each machine are in the order made.

| machine | build | server cores | late in the worst 10 s of the return, % | of the restart, % | seconds lost to the restart | longest stop, s | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A | new | 3.79 | 1.36 | 21.8 | 4.91 | 3.1 | missed |
| A | old | 3.96 | 3.01 | 19.4 | 5.09 | 16.6 | missed |
| A | leader first | 3.72 | 1.38 | 25.6 | 4.82 | 2.7 | missed |
| A | new | 3.68 | 1.71 | 22.0 | 6.22 | 2.3 | missed |
| A | old | 3.35 | 0.76 | 9.5 | 2.94 | 15.8 | missed |
| B | leader first | 3.09 | 1.15 | 3.3 | 1.22 | 2.9 | passed |
| B | old | 2.39 | 0.11 | 2.4 | 0.53 | 11.9 | passed |
| B | new | 2.64 | 0.26 | 7.0 | 1.41 | 2.5 | missed |
| B | leader first | 2.99 | 0.61 | 4.2 | 1.14 | | passed |

No restart failed a call, and no run had a violation of safety. The bench's verdict does not ask for punctuality during a fault, so a run can pass and still miss this page's aim.

**The new code did worse than the old in two pairs of three,** in the return and in the restart. Lateness followed the CPU that a run needed, which for the old code alone went from 2.4 to 4.0 cores with the machine and the hour. We did not
separate that from the longer beat, or from a cost of our own: a node that stops quickly also starts again just as its heirs are busiest, and here it takes their cores.

Handing over leadership first showed no gain beyond that noise, though its worst windows on B were the better ones. It adds a step to every stop, so `2f01fbc1` takes it out.

## Still missed

- **The worst stop is short of CPU.** In the first new run on A, the heirs' threads that read cold actors took 1.1 to 1.5 cores, and waited as long again for one. The compilers took up to 1.4 cores, and the starting node 2 to 3.2. One core of the eight was idle.
  Passing a shard's actors to its heir would remove the reads. It was not built, and nor was a start from the JDK's cache of compiled profiles.
- When the coordinator stops, its successor's first moments cost about 0.1 s of calls. Nothing rehearses that.
- A replica still counts as caught up before it has applied what came since its return.
- A snapshot that is being fetched starts again when the leader changes.
- None of these runs was at full size, or stopped a zone of several nodes.

**Two wrong guesses.** We expected the returning host's cold code to make the return late. Its loops do stall for up to 130 ms at their first shards, but these carry too few calls to matter. And we kept the virtual cores from halting, with
spinning threads of the lowest priority, in the hope that the hypervisor would take less. That was run 2, and 13 to 18% of its calls were late before any fault.
