# No remedy destroys the last copy, or forks an actor

## The problem

Each of these was shown on real processes or in the simulator.

- A region lost two disks of three. The status and the runbook led to a restore of the third, which left **10 of 50** confirmed updates. The ready standby had all 50, and was deleted when the restore ended.
- `tern vouch` and `tern gone` took an operator's word for something that he could not know. A wrong word forked actors (K10, S164, G160, KN6).
- Retired founders that started on old disks served as a second store in 5 of 5 timings (KN10). With two regions they were caught, and their evidence stopped the sound nodes too.
- Disks from before a second region joined ran a second directory (G60, G61, G110).

## A standby is never given up

`tern lose` rehearses a promotion, with the promotion's own minute of patience, and refuses if that works. A lost region's standby and spare stay on disk until an operator deletes them.

| option | why not |
| --- | --- |
| Refuse whenever the topology says *ready* | A region and its standby can be destroyed together, and then neither could be lost. |
| A flag that loses it all the same | Whoever is sent there by an old runbook would add the flag. A promotion is never worse. |
| Delete the standby once the restore has ended | The restore cannot know that it was given that copy's newest replica. |

`tern promote --stopped` first ships what the disks that are left hold beyond the standby. It does so before the seal, as the region's own shipper would.
To add it after the seal, like the spare's tail, was the first idea. But two commands could then find different cuts, and one group would keep an entry whose cause another had dropped.
Only entries that a disk knows to be committed are shipped, and none past a cold start, since other groups' entries name positions, and those must mean the same entries.

## `tern vouch` is gone

It ended three waits: of a region that restarted while another is silent, of the directory after a cold start, and of a PostgreSQL region without most of its witnesses.

| option | why not, or why |
| --- | --- |
| Remove only `--not-lost`, and the effects on the directory and on a database | The first plan. The plain word would remain, and on old disks it lets an actor that was handed to the silent region live twice. |
| Let the standby vouch | It knows of every handover only together with the spare. With three regions those are all the others. |
| **Remove it** | Chosen. The silent region returns, or is fenced and promoted or lost, which was tested during both waits. A database's witnesses are replaced under their names. |

**The price** is time. A region that restarts while another is merely cut off confirms nothing until the cut heals, unless the other is promoted. A region on PostgreSQL cannot shrink from several nodes to one.
The directory still reads the word in logs of disk formats 6 and 7, since its replicas must replay those alike.

## `tern gone` runs a fence

It has its own program, `fence.node_command`. A third argument for `fence.command` would have made every existing program power off the whole region.
The machine must lose its power: a killed process leaves its [record](last-run.md), on which it could resume beside a member that the old disks do not know.

## Retired founders

| part | what it covers | cost |
| --- | --- | --- |
| Each replica notes in `/dev/shm`, at every tick, a committed entry that its disk holds. The note outlasts a clean stop and the replica's retirement. | Any old disk on a machine that has not rebooted, even behind a cut. | Two stores a tick. |
| A member of group 0 that is no founder tells the founders and [other members](bugs/KN10-unreleased-group-moves-forked-a-shard.md) that have left, five times a second. A group whose members have all restarted listens for 0.8 s first. | Rebooted founders that can reach such a member. | Up to 0.8 s at a cold start. Dials to dead addresses, once a founder has been replaced. |
| Evidence of a rollback names its cold start. A host stops only if its store has that one, and a host that stops gives up its shards. | The sound nodes, if a second store forms all the same. | None. |

The [record of the last run](last-run.md) could not serve as the note. It starts from the verdict's mark, which a sound disk may not have reached, and it holds entries that a new leader may overwrite.
It first held only a position. That turned away the newest disks when they were put back after old ones had been tried, since those had reached a later term. So it also holds the log's terms, and speaks only of an earlier state of that very log.
The note is not heeded for a directory that spans regions, since [they give it back what it lacks](directory-check.md), and a wait would end only in a restore.
In the simulator that memory at first hid every other sign of an old disk from the tests of those, so a script now asks for it.

## A second region is listed first

`tern init` of a region waits until the cluster's only region names one of its nodes in `store.directory`. A directory that has never been seen to spread waits for those nodes after a restart.
The shards of such a region then wait for the directory, since their store names no witness, and would confirm updates of actors that have moved away.

## A region that was left alone

A cluster whose second region has left must not wait for it after every power cut. So the empty file `directory.spread` ended the wait for good, and a region that was left alone and joined again had no guard.

| option | why not, or why |
| --- | --- |
| Remove the file once the configuration no longer lists the region that left | Disks that were copied before that still have it, and an operator may never tidy the list. |
| Keep in the file the nodes that were listed, for good, and have the next region listed at another address | Built, and it leaves no gap. But a region could then not rejoin on its own machines, which `ForeignDiskIT` does and the manual allows. |
| Keep those nodes, and forget each that is taken off the list | Chosen at first. But a disk that was copied before the list was tidied did not ask a region that rejoined at the same address. |
| Refuse the join until the list has been tidied | An operator would tidy it just before the join, so nearly every copy would still be from before. |
| **Keep those nodes until `store.rejoins` is raised, and refuse a join at their addresses until then** | Chosen. The configuration then differs from what any earlier disk has run with, so each asks. |

`OldDirectoryTest#itComesBackAtItsAddressOnlyOnceDisksFromBetweenWouldAskIt` has the last. A local cluster gives a returning region new ports, and needs no such step.

The hosts had the same gap, which nobody had named. They counted a region that had left as company, and so confirmed from the old store without asking the directory.

## What is left

[The fault model](../docs/promises.md#what-no-system-avoids) states it. Three arguments cover it, each by two runs that a node cannot tell apart.

- **Old disks.** They lose power at noon, or are copied at noon and started later, out of reach of all who heard more. The first must serve. [Two bad disks](two-bad-disks.md) has the attempts to refute this.
- **No copy.** An update is confirmed just before all its copies are destroyed, or is never made. Only a further copy before the answer helps, which is `@Survives`.
- **Replaced sites.** A region is cut off, or is also replaced. It must serve in the first.
