# The last copies

Five ways of restoring or promoting a lost region dropped updates that the operator's disks held, and each exited with 0:
[O10201](bugs/O10201-a-promotion-dropped-the-tail-of-a-given-disk.md), [O10203](bugs/O10203-a-standbys-copy-left-out-what-it-held.md), [O10204](bugs/O10204-one-nodes-copy-passed-for-the-whole-standby.md),
[O10206](bugs/O10206-newer-had-a-restore-leave-out-stopped-disks.md) and [O10208](bugs/O10208-a-promotion-took-nothing-from-a-disk-with-a-snapshot.md). Each was a place where a reader stopped, and nothing compared that place with the end of the disk.

## One reader, and an account before the fence

`ReplicaCopies.read` opens and mends a group's replicas for both commands. `StoppedReplicas` replays them for a backup, and `StoppedLogs` offers their logs to a promotion.

| command | accounts for | by | gives up with |
| --- | --- | --- | --- |
| `restore` | each source | `BackupSelection`: it is used, unless another proves it superseded | leaving it out |
| `restore` | each shard of a standby | `RestoreAccount` | `--without-standby` |
| `restore` | each shard of stopped disks | `RestoreAccount` | `--without-missing-shards` |
| `restore` | disks that `tern lose` was told of | `RestoreAccount`, from the topology's `LastCopies` | `--without-missing-shards` |
| `restore` | a spare that `tern lose` could not empty | the same | `--without-spare`, so that the standby is still accounted for |
| `promote` | each commit on the disks | `LeftoverShipping.findShortfalls` | `--accept-data-loss` |

Missing shards have a flag of their own. `--without-backup` and `--accept-data-loss` are given in most restores from disks anyway, and would have hidden them.

## Proof that a copy reaches the standby's end

A copy with every shard may still be of a replica that was behind, or be from before the loss ([O11601](bugs/O11601-a-lagging-replica-passed-for-the-standby.md)). So each shard needs one of two proofs.

1. **The seal.** `tern lose` seals the standby between the fence and the loss, and the guest store runs until then. A replica with the seal has all that came before it, so one node is enough. A seal before the fence could stop a region that then comes back.
   It proves nothing if a promotion had begun, since that adds entries after its seal.
2. **Most of the group's replicas, after the loss.** A node writes `region-lost` into a guest's folder once it knows of the loss. The furthest log among most such replicas has all that was committed.

The restore does not ask the standby, since a lost region's guest stores have ended, and may have no majority to answer with.

## When a tail is safe

The tail is what lies beyond the last entry that is proved committed. A backup always takes it. To ship it always would be wrong in three ways.

1. **A leader may still run.** A standby takes a span by its positions alone, so a leader could go on from a tail that it does not have. Nothing is shipped until the old site is fenced and the topology says *promoting*.
   That is not enough, since fenced machines may start again, and a lease fences nothing yet. So `AddLeftover` is taken only at the standby's exact end, and the request with the tail also seals.
2. **The spare may hold the true entries.** A deposed leader's tail could outgrow them, and the takeover would skip what other regions have seen. So the spare is sealed first, its entries go first, and a log counts only if it has the last of them by its stamp.
3. **Another group may mistake it.** A need names a position, and no Raft term. A deposed leader's entry would satisfy the need for its replacement, and a gift could be doubled. So the tail is taken only in a store of one group.
   The furthest log among most of a group's members has no such tail, since it holds all that was committed. A disk counts towards that only if it is undamaged, was not catching up, and has seen that log's last term.

What is left behind is a shortfall if it has a commit. Whether that was confirmed cannot be known, so some refusals protect nothing.

## Which of two copies is later

A backup takes a disk's tail, and the region may have used its versions again ([O11603](bugs/O11603-an-unconfirmed-tail-beats-the-last-backup.md)). So versions cannot rank two copies.

Each shard already stores the mark of its last batch, and where its last 64 writing epochs ended, for [its witnesses](witnesses.md). `StoreCopy` compares those. A shard of stopped disks gives way to another copy that:

1. holds its last batch, and goes further; or
2. has the same past, and a later epoch. An owner is granted its epoch after all that was committed before, so what it did not find is a dead tail.

The second holds only if the store has not gone back, and [that happens](bugs/O40-a-stopped-backup-dropped-the-newer-disk.md). A trusted backup has its witnesses' word. Any other copy must have written in that later epoch, and must hold every batch that the disks know to be committed, in every shard of that group. One shard alone would not do, since a disk learns of commits late.
Otherwise the two are rival histories, and each actor's highest version wins.

A shard that gives way still offers the state of an actor of which the later copy has only a pointer, since it may be the only one.

| option | why not |
| --- | --- |
| The epoch of the last write | It was the first fix. It takes a store that went back for the later, and the store knew it only roughly. |
| The Raft term and index | A standby, a live backup and PostgreSQL have none to compare, a shard changes groups, and no earlier release saved them. |
| Leave the tail out of a save | A follower's tail is mostly confirmed. |

## What was not chosen

- **Seal first, and add the disks with `AddTail`.** Two commands, one with disks and one without, would then find different cuts in different groups.
- **Take a tail of several groups if no other group needs it.** A second command with other disks could bring the entry that does.
- **A Raft term beside each position of a vector.** It would settle the third case, for more bytes in every commit.
- **Fill the standby from a disk's snapshot.** A standby is never emptied in a term in which it has served, since an interrupted fill would leave neither copy. So a disk that the standby cannot follow leads to a restore.
  A restore cannot read a spare, so `tern lose` first gives the standby what only that holds.

## Limits

- An old copy of a disk from within the last term passes for a sound member. With a deposed leader's disk beside it, in a store of several groups, that leader's tail would be taken.
- A disk that ends before the standby does is compared by its cold starts alone. A deposed leader's entries on it count as superseded.
