# Backup, restore and upgrades

Copying bytes is the easy part of a backup. The hard part is that the rest of the cluster has moved on: actors
in the backup now live elsewhere, copies have seen versions that the restored sequencer never made, and the region
that is thought dead may only be cut off. Unless a section gives numbers, its options were weighed and not built.

## Reading a shard as of one instant

An actor's state, its outcomes and its verdicts lie under different keys. Read at different times, they make a
retry after a restore apply twice, or be told *confirmed* of an update that the state lacks.

| option | why not, or why |
| --- | --- |
| RocksDB checkpoints | Consistent and cheap, but only for one store, and the simulator could not run it. |
| Pause the shard while it is scanned | One commit carries all the shards of a loop, so this needs a second kind of waiting on the call path. |
| **Scan through the owner, record its writes meanwhile, and send those last** | Any store, no pause. Unused, it costs a null check for each batch and each save. |

The catch is `APPEND`: nobody can tell whether the scan saw a delta. So while a shard is read its actors are saved whole.

Regions are not read at the same instant either. An actor that moves from one not yet read to one already read is
in neither. Its pointer gives it away, and the shard is then read again for that actor.

The directory is not copied. Its claims follow from the actors, which are the authority anyway, and a copy taken at
another instant would only be one more thing to reconcile.

## A restore is a loss

There is one procedure. Restoring a region is losing it and handing its actors to an heir, which may be a new
region of the same name. A loss with no backup is the same with nothing to hand over, and restoring a cluster is the
same with every region lost. A new region id then does most of the work: batch numbers, receipts and minted keys
already carry it, so nothing of the old incarnation can be mistaken for the new.

The question for each actor is whether a survivor has it.

- **Ask when the actor is first called.** No pause in moves, but every first call needs all regions, for ever, and
  a restored actor's reminders would never fire.
- **Ask once, shard by shard** (chosen). An actor moving between two survivors could be missed by both, so moves stop
  until the end. The heir is left a pointer to every actor found, and may create any other whose trail ends in a lost
  region. There is one heir for all the regions lost together, because two could each create an actor that had passed
  through both.

Generations that the lost region gave out are unknown, and hints at them are still about. A restored actor therefore
jumps to a new *era*, the generation's high half. That one number also tells a copy to drop its prefix.

A survey is a promise, as in Paxos: it ends any earlier survey of that shard, and only the latest may install. So two
operators restoring at once cannot put one actor in two places, and an interrupted restore needs no journal. That was not
quite enough: [a later page](restore-eras.md) says why each attempt now has an era of its own.

### Copies go back too

A surviving copy often holds a later state than the backup, and promoting it would lose less. But a copy knows only its
own region's position in that state. Another region's waiting updates might or might not be in it, so they could be
neither applied once nor honestly rejected. Adding every region's position to every push and stored copy would
mend that, at a cost to all clusters that never lose a region. So the sequencer goes back, the copies follow, and each
region's order skips the updates that were lost. It is the first thing to revisit if losing lobbies hurts.

### What was wrong at first

- **Only the lost region's part of a backup was used.** The first three seeds of `DisasterTest` all failed: an actor
  that had moved *into* the region after the backup came back empty, although the backup held it where it used to be.
- **`tern lose` was not safe to repeat.** Once a new region had joined under the name, a second run would have declared
  that one lost. It now refuses any region that answers.
- **The tests under load proved less than they seemed to.** Each safeguard was taken out in turn:

| taken out | caught by |
| --- | --- |
| recording writes during the scan | nothing, until `BackupTest` made a shard take several round trips to read |
| reading again for an actor that moved | the same |
| dropping what a lost region sends | `RestoreTest`: the region that was only cut off |
| asking the heir about a handover that never comes | `RestoreTest` |
| a copy starting over in a new era | `RestoreTest` |
| skipping a region's lost positions | `RestoreTest`, and all three seeds of `DisasterTest` |
| stopping moves | `RestoreTest`, and `SafeguardsTest`, where an actor then slips between two surveys |
| keeping a surveyed shard shut on a host that has not heard of the loss | `SafeguardsTest` |



### Measured

Both scenarios of `DisasterTest` passed seeds 1 to 40. On real processes, one region of three nodes with 300,000
small actors, idle, with its data in memory on a busy machine, in one run:

| | |
| --- | --- |
| `tern backup`, with the JVM's start | 3.5 s, 4.7 MB |
| `tern up --restore`, with the cluster's start | 11.8 s; all 300,000 read back right |

What a backup costs the calls beside it was not measured, nor anything of gigabytes.

## Upgrades

**Unknown fields.** They used to be skipped, so an old node's update erased a new node's data. Refusing such a state
would fail calls in every upgrade, and would forbid removing a field. Keeping only the actor's own unknown fields
would still lose a component of a record in a list. They are now kept in a map by object identity, beside the decoded
state, which exists only if there are any. The price is that a removed field's bytes stay.

**Unknown methods.** A host cannot tell a newer caller from a removed method, but it is never a typing mistake, since
ids come from some build. So the call is refused and not invalid. A sequencer notices only when the update fails,
which keeps a second pass over each batch off the hot path. It then takes the batch back and lets that region wait, for
ten minutes at most, so that a method which really is gone cannot wedge the actor.
