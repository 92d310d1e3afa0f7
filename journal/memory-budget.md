# One budget for all that a host holds

## The problem

A plain bulk import ended nodes with heaps of 400 MiB: 40,000 tiny players, and then 12,000 guilds with a median of 12 kB. Each request is tiny and makes a large state.
A host had a dozen budgets. Each was bounded, but their limits came to about 2.5 times its memory and 64 MiB more, and several holders were in none.

We followed each array of three heap dumps to its root. The sizes are those of the fullest dump for each holder.

| holder | MiB | why no budget stopped it |
| --- | --- | --- |
| decoded states of views and sequencers | 66 | A view was weighed by its last checkpoint, which was empty. Sequencers were not weighed. |
| regions of the heap left unused behind large arrays | 57 | A commit was split once it had passed 4 MiB, so each copy of it took two regions of 4 MiB. |
| sequencers' own buffers | 28 | not counted |
| the leader's entries in memory | 26 | The bound was 126 MiB, whatever the heap. |
| commits in flight, and open batches | 22 and 21 | counted once, and held several times |
| buffers of frames | 26 | Each peer kept two of up to 2 MiB. |
| buffers for packing commits | 16 | They never shrank. |

## What is there now

- **One pool** (`HostBudgets`). Each kind of holder may use what the others leave, up to its old limit, and is assured of a little. The pool is three quarters of the room for work and the assured parts are the
  fourth, which the constructor checks. Holders ask before they take, so each may overdraw by what it has already accepted. The room is `host.memory_mib`, or [what a small heap leaves](../docs/sizing.md#when-memory-is-short).
- **Growth is measured.** The JVM counts what each thread allocates. A view takes a checkpoint, and so learns its size, once its first 16 updates have allocated over twice its state and 8 KiB. A sequencer is charged what it allocated until that is committed.
- **Sequencers count** while they are awake. When there is no room, messages for large ones wait in a queue while the actors rest. One that waits for a cut-off or silent region falls dormant, as copies do. Before, a partition kept every updated actor awake.
- **Commits** are split at 1 MiB, and a host sends a thirty-second of its memory at a time, or 4 MiB. A leader takes on a sixteenth of its heap.
- **A measured backstop** (`HeapPressure`). No count knows what an actor's objects weigh. If a collection of the whole heap leaves over 60% alive, the excess is charged to the pools, and fades. The assured parts stay, so a leak still ends its node, and is named.

## What each change gave

Each row takes one change out, in the simulator (`BulkImportTest`, `CommitWindowTest`). A host there has 16 MiB for work, and there are 400 actors of 100 kB. The figures are what the host counts, in which an awake state is three to four times its size.

| change | load | without it, MB | with it |
| --- | --- | --- | --- |
| views measure their growth | a cut-off region creates the actors | 40 of state accepted, counted as 2 | 3.1 accepted, counted as 9.5 |
| sequencers wait for room | a backlog of such updates drains | 88 | 20 |
| sequencers fall dormant | the home creates them during a cut | 162 | 4 |
| messages for sequencers queue | a far region reads them all | 162 | 17 |
| a large copy that would wait is refused | the same, after a cut | 45 | 17 |
| calls to large sequencers are refused | a far region asks for the latest of each | 162 | 17 |
| pushes count as writes | a small host reads from a large one | 201 | 13 |
| a run looks at the store's backlog again | 100 single-instance actors grow by 1 MB at once | 90 | 13 |
| the window of commits | 20 MB of writes at once | 20 sent at a time | under 6.3 |

With real nodes we ran the import in steps, once each. The machine was oversubscribed, and the nine nodes had about two and a half cores, so the times say little.

| build | result | most alive after a whole collection, of 400 MiB |
| --- | --- | --- |
| before | a node ended, in two runs of two | 389 |
| the pool, growth, sequencers, commits and the leader's bound | none ended; stopped at 93% after 4 minutes | 291 |
| and a smaller pool on a small heap, smaller buffers and the backstop | none ended; stopped at 86%, on still fewer cores | 154, before idle actors had filled their share |
| all | all was loaded, in about 190 s, and the read-back after a power cut found no wrong answer | 225 |

The changes within a step were not run apart. With states of 0.5 to 4 MB no node ended in the 90 s that we waited, and at most 288 MiB was alive. That load was slow, and we stopped it at 98% of its actors, with about half of the large ones.

## What was not chosen, and what failed

- **Fixed shares that add up.** Every documented limit would have fallen to under two fifths, although no load uses all at once.
- **A checkpoint after each update.** It shows growth exactly, but encodes a state for every ordinary call. By itself it had not saved the nodes either.
- **The size of the old generation as the measure.** Between markings it is mostly garbage: whole collections took it from 398 MiB to 154.
- **Dropping pushes while the copies' budget is full.** It deadlocked in the simulator. Waiting copies filled their budget, and the sequencers that they waited for filled the pool. Only what the store alone drains may hold up a push.
- **Dropping pushes whenever writes are over their share,** and dropping subscriptions. That made a collapse: each drop kept a sequencer awake, which shrank the share further, and 400 reads took 30 s. A push is now dropped only beyond an eighth of the pool, and never within a region. Subscriptions queue.
- **Having the standby's gate yield like the others.** We simulated five regions with standbys, on hosts of 16 MiB, with slow stores and a cut. Sequencers filled the pool, so the gate dropped their pushes, so they stayed: 480 reads took 122 s, and a host counted 117 MiB.
  A larger assured part and a smaller pool still collapsed. So the gate has a fixed limit, half the room or 64 MiB, and counts in the pool without yielding. With that, and with dormant sequencers and calls to large ones held back too, the reads took 50 s and the most was 47 MiB. All answers were right.
- **Making a waiting sequencer drop its objects,** and counting only its bytes. Its pushes then took six times that at their copies. It now counts in full, and the code went.
- **One window of verdicts for a lone sequencer too** ([L5](bugs/L5-a-backlog-filled-the-commit-queue.md)). Beside its own window, that raised the players' longest wait in a drain from 0.8 s to over 1.7. We did not find out why. A lone one is left to its own.
- **A low bound on a follower's entries in memory.** By reading, a follower that is full of an old leader's uncommitted entries could not take the entry that commits them. So the bound stays above the largest entry.

## What is left

- **The sum bounds what is let in, and not what that grows to.** In the simulator a host counted 1.1 times its room in a plain import, 2.3 times while its own copies read what a backlog had just made, and 3 times with actors of an eighteenth of that room each.
  The standby's gate may add half the room to the sum. Hosts that small also crawl: 480 reads of 100 kB took 50 s.
- **Outside the pool,** with bounds of their own: a follower's unapplied entries (63 MiB and a sixteenth of the heap), each peer's queue of 32 MiB, HTTP's large responses, and the hosts of a promoted region. Only the backstop makes room for these.
- **Whole collections are still common** in the import: 42 on all nodes together, though at most 225 MiB was alive. We suspect that marking got too little CPU.
- A sequencer whose letters or timers wait too cannot fall dormant.
- Run only in the simulator: single-instance actors with large states, a slow disk, a cut link, a slow standby and five regions. The peak and the lobby were not run beside the build before, and the cost of a call was not measured.
