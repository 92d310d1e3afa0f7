# Loading: a new name in one read of memory

## The problem

At full size, 46 million new names took 411 s, against a limit of 80 ([the fifth run](where-time-goes.md#the-fifth-run)). The directory's one applying thread was 95% busy, and spent 84% of that in finding that a name is absent.
The goal is 160 s, or 290,000 claims a second.

`ClaimsBenchmark` applies claims to one replica of the directory, with no Raft and no network, and showed the same. With 24 million names stored, a claim took 7 to 9 µs. A miss asks the Bloom filter of each of 8 to 20 sorted runs,
which is a miss of the processor's cache each. One filter in a hundred then has it read an index and a block in vain. At 10 million names, RocksDB had 62% of the thread's samples.

Two more limits stood behind that one. Both are from reading and counting, and were not seen in a run.

- **Entries.** Each of 126 loops proposed an entry every 2 ms, so up to 63,000 a second, of under five names each at the goal. An entry costs the applying thread about 9 µs, and a leader refuses more than 4,096 at a time. With commits of 100 ms that is 41,000 a second.
- **The generator.** One client's thread loaded a whole region, at 4 µs a call here. Frankfurt's 12.9 million actors, and the reading of its 11.2 million live ones, would take over 160 s on machines half as fast.

## What was built

| change | what it does |
| --- | --- |
| `StoredKeyFilter` | One Bloom filter over all the names in RocksDB, with a name's four bits in one word. Folds add their keys, so the applying thread only reads it. It is not stored, so no format changes. After an opening, a thread reads the names in once enough new ones have come to repay that. |
| `PackedEntry` | A loop lingers 2 ms more for each of its entries that is unanswered, up to 24 ms. Where the directory takes 200 ms, a busy loop then proposes about 50 entries a second, where it proposed 500. A lone claim waits as before. |
| `ActorPreloader` | A region of over 500,000 actors is gone through by up to three clients, with 49,152 calls under way in place of 32,768. |

## What each gains

`ClaimsBenchmark`, once each, on four cores of a machine that was busy with other work. `store.memory_mib` was 1,536, as at full size, unless the row says otherwise. Each figure is of the last four million names.

| | names stored | names in an entry | claims a second | µs on the applying thread |
| --- | --- | --- | --- | --- |
| before | 24 million | 4 | 109,000 | 8.8 |
| larger entries alone | 24 million | 48 | 135,000 | 7.1 |
| the filter alone | 20 million | 4 | 261,000 | 3.8 |
| both | 24 million | 48 | 554,000 | 1.8 |
| both | 48 million | 48 | 488,000 | 2.0 |
| both, with the default 768 MiB | 48 million | 48 | 313,000 | 3.1 |

All 48 million took 90 s, and 110 s with the default memory. The first row is what the directory did at full size, where it took 112,000 a second.

`tern bench` loaded 2.3 million actors into six nodes on four cores, at 30,000 a second for players. It was bound by those cores, so it shows only that the parts work together.

## What it costs

The filter takes a quarter of the directory's share of memory, so folds come a third more often. Its size is fixed. At a byte a name it lets 3% of new names through to RocksDB, and at half a byte 16%.
A replica that has restarted is as slow as before for the first new names, about 2% of those that it has, and until it has read the rest in. A claim from a busy loop waits 10 ms longer on average.

## What was tried, and what is left

- **Fetching a whole entry's slots and filter words ahead** took the applying thread from 2.4 to 2.1 µs, side by side. It was not kept, since the fold is then the limit.
- **The fold** takes about 1.2 µs a name on its own thread, and the applying thread waits for one that takes over 0.6 of the time in which its overlay filled. That is the next limit.
- **`MultiGet`, and look-ups on other threads,** were not built. Both still ask every run's filter, so their cost grows with the runs.
- **A filter that grows** would have to read each shard again as it doubles, on the thread that is already the next limit.
