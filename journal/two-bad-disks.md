# Two bad disks in one group

## The problem

Eight bugs stayed open through several rounds of mending. In each, most of a group's disks go back or are damaged together. Every detector that was added left a smaller case, and made some sound restart wait.
So we drew a line, which is rule 3 of [the fault model](../docs/promises.md#the-fault-model), and rested it on one argument:

> Take two runs. In one, a group loses power at noon. In the other its disks are copied at noon, it confirms more, and it starts on the copies, out of reach of all who heard.
> Every byte and message is the same. The first must serve, so the second does.

A reader who had not written that argument then tried to refute it for each bug, on the code that has [cold starts](cold-start.md).
To refute it is to find something that differs between the two runs, or to show that the first need not serve.

## The result

No bug falls: in none can the lost updates be kept. In two, the claim that nothing more could be done was too strong.

| bug | the run that looks the same, and must serve | verdict |
| --- | --- | --- |
| [S7](bugs/S7-old-disk-beside-a-bad-one.md) | One disk is lost in a power cut | Stands |
| [S5](bugs/S5-old-disks-and-a-move.md) | A power cut before the move | Stands |
| [K7](bugs/K7-disks-that-go-back-together.md), all hosts restart | A power cut | Stands |
| K7, a host's last 0.3 s | Two nodes crash before that update | Could be noticed, but not saved |
| [S164](bugs/S164-witnesses-that-were-struck-off-return.md) | Two nodes of five die, and the database fails over | Stands |
| [G60](bugs/G60-old-disks-run-a-second-directory.md), [G61](bugs/G61-a-second-directory-runs-on.md), [G110](bugs/G110-names-of-a-second-directory-were-granted-again.md) | A cluster of one region restarts | Stands |
| [O40](bugs/O40-a-stopped-backup-dropped-the-newer-disk.md) | None: it is noticed | The entry is gone. Some later ones could be saved |

All that follows is reasoned. None of the options was built, but for the one under K7.

## What was tried

### S7

- *The laggard's disk differs, since it ran on while the others confirmed.* It does not. In the sound run the laggard is cut off at the moment of the snapshot, and the other two lose power then.
- *A cold start shows it.* Both runs have one. It only makes the shards ask, and in a cluster of one region whose hosts all restart there is nobody to ask.
- *Confirm only what all three have.* Then the laggard lacks nothing, but one crash stops the group, against rule 1.
- *Wait whenever an empty disk meets a restart.* That gives up rule 2, saves no update, and misses two snapshots.

### S5

- *The new member knows.* Only once it runs. Until then the three old machines cannot know that it exists, and they have confirmed by the time that it starts.
- *Stop the region when it does start.* That could be done, since its log contradicts its leader's. It would be one more detector, and both histories would already hold updates. The replica is kept aside, and `TernDataKept` fires.
- *Leave a trace of the move on the member that was replaced.* It was down, which is why it was replaced.

### K7

- *The clock differs.* Both runs start at the same hour, and a disk does not say when its machine stopped.
- *A counter outside the disks, as in a TPM.* One that rises with each start misses a snapshot of the same run. One that rises with each commit is a fourth replica.
- *Clients know.* A Java client remembers versions for multi-instance actors only, an HTTP caller need not, and a new client knows nothing.
- **The last 0.3 s is not covered by the argument.** Other hosts run on, and the runs are the same only because Tern answers before it tells them. If it told them first, the region would stop.
  That was built once: a lone update took 3.7 ms in place of 2.9, and in a region of two nodes a pause of either held up the other's updates. The update is still on no disk, so it stayed out, until it was [built again](witnessed-commits.md).

### S164

- *PostgreSQL's timeline shows the failover.* The sound run has that failover too.
- *Have the word reach the three, or the standby, before it counts.* The word exists because the three are away, and Tern cannot know of every standby or dump.
- *Three of five need not go on.* Then the death of two nodes needs an operator, against rule 1.

The two that confirmed have their marks on disk, so the region stops as soon as either is back.

### G60, G61 and G110

- *The [directory's check](directory-check.md) covers them.* It asks the regions that the disks know of, and these know of none.
- *A join could mark the founder's configuration.* A snapshot of the machine takes that back, as in S5.
- *The true directory could keep clear of the names that an old one might grant.* An old one can grant any name.
- *The others could refuse new names while the founder is out of reach.* That would close G110, but not G61, and any cut of the founder would stop new names everywhere, with a majority of the directory at hand.

An actor forks here while its data still exists, which would be reason to mend it if anything could. The fork ends when the regions meet, since the founder then stops.

### O40

The entry itself is on no disk. But its page said that no later entry can be applied without it, and **that is not so.** Each batch bears its shard's epoch and sequence.
A shard whose next batch follows on from its last was not in the lost entry, and could be replayed to the end. The others would stop at the gap.

We did not build that. Today the backup holds a state that the group really had. With some shards ahead of others, a letter would have arrived that its sender never sent, and gold would exist twice.
The lost entry may also have been a fence, and then a deposed host's batches would be applied. And under load an entry holds most of one host's busy shards, which are those with something to save.
The backup says that it is cut short, and leaves the disks as they are.

## The tests

The brief has no such limit, so each bug has a case that is expected to fail. Beside it, another asserts what rule 3 says: what is served, and what is noticed afterwards.

| bug | test | asserts |
| --- | --- | --- |
| S7, S5 | `SilentLossesTest` | In all ten timings the group serves again and lacks confirmed writes, under a new cold start's id. |
| K7 | `StoreGoesBackTest`, `OnlyRegionGoesBackTest` | The older state is read. If the host lives 0.3 s longer, the region stops. |
| S164 | `DatabaseGoesBackTest` | The older state is read, and the region stops when one of the two returns. |
| G60, G61, G110 | `OldDirectoryTest` | No other region is granted a taken name. The founder is, and after the healing it knows, and the true directory's owner stands. |
| O40 | `StoppedReplicaTest` | The history ends before the entry, and is known to be cut short. |
