# Identities, founding on purpose, and accepting a loss

## The problem

A group was known by its name and its members' addresses, and was founded whenever its founders' disks were empty. Scripts
that drove real nodes showed four wrong answers:

- A disk from before a region left and joined again became the leader of the new store. Both histories were in term 1.
- The sole founder of a region that had grown came back empty, founded again, and confirmed writes.
- With `store.groups` changed, half of the actors read as new.
- Two empty disks and a lagging third elected the third, and said nothing.

## The design

`store.raft.identity` holds it. Every node runs an `IdentityAgent`, hosts too.

**A disk** draws an id when it is first found empty, and keeps it in two checksummed files. Until it belongs to a store, its node
opens no replica, sends nothing to a store, and takes no shards.

**A disk that loses both files** becomes a new, empty disk. At first its node exited, and the audit's `disks` scenario showed the price: after the next power cut, the
region waited for that node. Now everything in the store's folder moves to `unidentified.kept/`, by steps that a restart finishes, and the status names that folder. The disk draws a
new id even if a blank copy survives, so it is no founder. It tells whoever asks that it keeps data, and no store is founded while it does:
otherwise a lone node that is started with `--init` would serve an empty store beside its real one.

At first the replicas stayed there, and an old disk and a laggard went on without entries that only they held. Now the disk takes them back just before it takes the identity
that its neighbours name, if a replica's folder is marked with that store's id. They then face the guard like any other disk, old or damaged. The move is the first one reversed,
so a crash in it ends with everything set aside again. The replicas of another store stay aside, and so do those of a disk on which none had ever caught up, since none has a mark.
The directory's mark names only the cluster, so if no other replica has a mark, the directory's is taken back alone.

**Founding** is one durable write, on the region's first founder, at an operator's command. Every founder and seed must just have shown a
blank disk. The record has a random id, the fixed settings, and the ids of the founders' disks. The others learn of it by asking.
Before that write nothing has happened, and after it the command is no longer needed, so a crash at any step is harmless. Only the disks that
the record names may begin a group, and each only until it has first caught up. A wiped disk has another id. The idea is that of
Kafka's directory ids. The cluster and its directory are founded in the same write, by the founding region whose name comes first.

**A blank disk joins** a store if the record names it; or if a neighbour's replica has passed [the guard](replica-guard.md) in this run; or if enough of
group 0's members hold the record to meet every majority, which covers a restart of all with one disk wiped. One neighbour's mere word is not enough,
since that may be the one with the old disk.

**Every Raft and store message** carries the ids of its cluster and its store, and is dropped if they differ. That costs 17 bytes and the region's name. Messages
between hosts are far more, so their connections are checked once, in the handshake. A replica's folder is marked with its store's id too.

**A node stops** if most of its own group 0 belongs to another store, or if another store serves on more nodes than hold its own. One stranger
is not enough: else a founder that was wiped and founded again by mistake would stop the nodes that have the real data. The disk of a store of one
passes its own guard, so it also stops when a store that serves counts it as a member. It learns of that store from the messages that it drops.

**An empty majority waits.** A replica that starts empty is marked so on its disk until it has caught up, since one that restarts half
filled has forgotten as much as before. A leader's presence does not help: it may have been deposed by the very members that were then wiped.

**A member that holds nothing** used to open a replica only when a plan said so, and plans come from a leader. A replica with no leader now reminds its members twice a second.

## Accepting a loss

Letting the survivor be elected is not enough, for two reasons that we found by reading.

- The lost disks may have reached terms that the survivor never saw. If one turned up, its log would pass for the better. So the term jumps to the next
  multiple of a billion, and a replica whose log is from before such a jump is set aside.
- The store's epochs go back, while hosts still hold shards. One of them would pass its fence check on state that the store has forgotten. So the jump
  of the term also ends every epoch, and epochs and assignment numbers go on from the next multiple of 2^22.

Declaring a member gone can lose entries in the same way, if a disk that answers is old. So a group that elects a leader on that word jumps too, unless members
that have not restarted meet every majority. A shard's tickets leave 27 bits for its epoch, so a group jumps at most 31 times, and then waits.

Accepting a loss does not put right what other regions remember, and at first the runbook only said to follow it with a restore. But the region would serve, and send, in between.
So a node now refuses the command if it, or a neighbour, knows of a replica of the directory in another region. The price is that such a region goes back to its last backup,
though a newer copy is left. A store that went on only to be backed up would be better, and is not built.

## What we did not choose

We weighed these on paper, and built none of them.

| option | why not |
| --- | --- |
| The id in the configuration file, as etcd's token is | The same file on a wiped disk would found the same group again. |
| Formatting each disk beforehand, as Kafka does | Replacing a disk would need an operator. |
| A lone node with no `store.founders` founds itself | That is the very configuration of the founder that forked. It takes `--init`. |
| A node sets a foreign disk aside and carries on | It is as likely that the right disk was not mounted, and a person should look. |
| `/readyz` fails while the directory's replica waits | A balancer would then drop a node that serves, because another region is away. The body says so, and `?strict=true` fails. |

## What is left

A group of one replica cannot know that its disk was rolled back, or is from an earlier store. Once it has grown, its old disk still says that it is alone,
so what it has grown onto must be known from somewhere else. At first we only advised listing the new nodes in `store.seeds`, and a founder without them served old state.
Now a lone replica takes no second member that its configuration does not name. At a start it waits for each seed, and for each member that a seed knows of,
since a seed need not hold every group. It is still deceived if the configuration is rolled back too, and no later member reaches it within an election timeout.

If every founder, seed and directory member that a configuration names is empty, `tern init` founds a new cluster. It has other ids, so it cannot mix with the old.
