# Warm copies: serving without the store, and rebasing a spilled journal

Three things kept a copy that was in memory from doing what promises 4 and 5 say.

## A filter that filled

A keyed update must not be applied twice, so a copy has to know that its key is new. A Bloom filter of 2^18 bits spared it the
read. With 600,000 keys in a shard the filter was full, and with the store away 99% of new keys were refused.

| option | what it costs |
| --- | --- |
| Accept first, and look for a repeat before sending to the sequencer | Not built. A view could show an update twice, and a repeat would not get the first outcome. |
| A set of 64-bit hashes | Built later, for copies. Exact enough, but 11 to 21 bytes a key. It adds tables, since doubling a large one would stop the loop. |
| A Bloom filter that adds a stage when it is full | Built. Nothing is copied, and a stage has at most 16 MiB. |

A region may hold 100 million keys, most of them of single-instance actors, for which a mistake costs only a read. So there are two
filters. That of the copies has 32 bits a key, and by calculation mistakes about one new key in a million for each stage. The other has
12 bits, and mistakes about one in 300 for each stage. As the last stage may be nearly empty, 100 million keys take 150 to 300 MB across a
region if they are of single-instance actors, and 400 to 800 MB if all are of copies. A shard needs twice its share while its sweep builds
the next filter.

That was the first fix. It had no bound, and a few keys in a million were still refused. So the filters of a host now share a budget of a
quarter of its memory ([now half](key-sweeps.md)), which they take from its idle actors. Until half of that is used, the keys of copies are kept as whole hashes:
of two million new keys, none was mistaken for one of two million stored. The Bloom filter takes what comes after, and once the budget
is spent it stops growing and errs ever more often, which the counter `KEY_FILTER_OVERFILLED` shows.

A first stage of 256 keys was worse than the old filter for a shard with a few hundred, and an existing test caught it. It now has 4,096.

## A host that only the store could vouch for

A tentative answer passes no fence, so a host stops giving them after 750 ms out of touch with its region. Once back in touch, it used
to wait for a fence check, since it may hear from the region before it hears that it has been replaced. The death of a coordinator
silences everyone for a little longer than 750 ms. So with the disks stalled as well, none of 60 warm copies served.

The doubt now also ends when the host has evidence of being in touch that is two heartbeats newer than its return. We first argued that
one of its own heartbeats has been answered by then. That was wrong: a host that hears and is not heard gets only summonses, which carry no
assignment, and it served a stale view for as long as that lasted. So each report names its sender's assignment, and is no evidence to a host
that lacks it. The whole rule is one method, `EpochLease.uncontested`, and
calls wait for it in one place, the `HeldCalls`. They used to wait in the `OpenShard`, where a later call could pass them.

Our first test with real processes passed on the old code. A fence check needs no disk, so it got through unless a write was stuck
ahead of it. With a round of updates after the disks had stalled, the old code served 0 of 60.

## A view that waited for the backlog

A rebase needs every unresolved update, and none started while a batch was spilled to the store. After a minute's partition at
4 MB/s, a confirmed update took 10 s to show in the default view, which claimed not to be stale. The rebase now reads spilled
batches back, half a megabyte at a time, and drops each once it is applied. In the same simulated case the update shows after 0.7 s.

The time still grows with the backlog, since updates need not commute. So a view that has been behind the copy's prefix for over a
second reports that as `staleMs`. What the repeated reads cost a real store while a very large backlog drains has not been measured.

## Peers cannot vouch for what a host has missed

Seed 10012608 showed a hole in the peers' word. It says that the latest assignment gives the shard to this host, and not that every assignment did. A host
was isolated while its shard went to another and came back, and then served its old epoch. Now a host that finds a gap in the numbers, while it is out of touch or just back,
trusts only the store for the epochs that it holds. That is the small fix. Two hosts could still serve one copy in other ways, until [M10](bugs/M10-two-hosts-serve-one-copy.md).
