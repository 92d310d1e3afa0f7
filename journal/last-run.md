# A restart while a member is away

## The problem

A group has the members A, B and C. C's zone is down, and B restarts. [The guard](replica-guard.md) made B wait for C, because B's disk may be
an old copy, and B and C may have committed entries or elected a leader without A. So two nodes of three ran on sound disks, and confirmed nothing
for as long as the zone was down (330 s were tried). The directory stopped in the same way with one region of three away.

## What cannot be done

Two histories look the same to A and to the restarted B:

1. C is silent. B crashes, and returns on its own disk.
2. C is silent. A is paused. C returns, and commits with B. C falls silent again. B crashes, and returns on a disk from before that. A wakes.

The second is within the fault model. So a group that goes on in the first must do one of three things: forbid B and C to commit without A, tell the two apart
by a clock, or learn what B did from something that does not go back with B's disk.

| option | why not, or why |
| --- | --- |
| Demote the silent member by joint consensus | It forbids. If C was only cut off, and A then dies, B and C wait, though today they go on. It also adds lists of two members, from which old disks can form a majority. |
| B promises A to ignore C's present run, once C's port refuses connections | It forbids nothing that heals today, since a restarted C needs A anyway. But a zone that has lost its power refuses nothing: it is silent. It would pass a test with `kill`, and not help in a real outage. |
| The same promise with a lease | What is confirmed would rest on A's clock, which stands still while a virtual machine is suspended. |
| **A record of B's last run, kept off its disk** | Chosen. The members never change, no clock is read, and no case waits that did not wait before. |

## The rule

A run of a replica keeps a **record**: its number, its highest term, the furthest that its log has reached, whether it is [cold](cold-start.md), and the number of the
replica that it knows at each address. The record starts from the verdict that admitted the run, or from the record that this rested on. It is raised before any message leaves, and before a sync of the log is reported.
The next run gets it in one of three ways.

- **After a failure of its disk, from the process itself.** The replica reopens under the same number, so it is no worse off than one that was paused, and needs only a majority to answer.
- **After a crash, from the machine's memory.** The record is a mapped file in `/dev/shm`, so raising it is a few stores. It outlives the process, and not the machine. No copy or snapshot of a disk holds it.
- **After a clean stop, from the members.** The machine may be rebooted, or the pod moved. So the closed replica erases the record, and hands it to just enough running members to make a majority with it. If it finds too few, it leaves the record in memory.

The next run is admitted without the silent members if it makes a majority with **witnesses**. A witness has been admitted, has no empty disk, and says that the record's run
was the last that it heard at that address before the one that asks. Starts that were never admitted do not count: the page in memory lists the last 64, and an admission clears that list. The term and the mark are the highest of the record and the answers. If no log among them reaches that mark, the disk is old
and the silent member has the only copy, so the replica waits as before.

## Why it is safe

The guard needs a term no lower than any in which the replica has voted, and a mark that covers all that it has acknowledged. By induction the record of the last admitted run gives both,
whatever the disk holds. It remains to show that a record which is used is that of the last admitted run. Let run *n* have left it, and let a later run *m* have been admitted.

| *m* was admitted | then |
| --- | --- |
| by the old rule | It was heard by someone in every majority, apart from itself. That member is no witness for *n*. |
| on the record in memory | It overwrote that record before it sent anything as a member. |
| on the record that was handed over | It was heard by every holder, and every holder must be a witness. The copy in memory was erased first. |

A member that restarts forgets whom it has heard. It learns the present numbers while it passes the guard, and names a predecessor only if it saw that one succeeded after its own admission.

Our first draft handed the record to every member. That is unsafe: A admits *m* while C is cut off, and C later admits an old disk on the same record.
Keeping it in memory as well is unsafe in the same way, if the node moves to another machine and back.

The old rule also made sure that [a replaced machine which still runs](bugs/S4-two-nodes-at-one-address.md) is not taken for A: C would have told B of its successor. The record's numbers do that now.

A member that was away need not pass the guard again when it meets the new run, for that run holds all that its predecessor did. That is so through any number of runs, so each names the last one that was admitted with no record.
And a run whose record is warm is warm, so the group has no cold start.

## What still waits

- B's machine loses power while C is away. Nothing is left that could tell the two histories apart.
- B's disk is empty, or is shown to be old, while C is away. The record would make that safe too, but the group would then go on from one copy, with no operator aware of it.
- A and B both restart while C is away, so that there is no witness.
- B stops cleanly, and the member that holds its record fails before B is back.
- A has missed a whole run of B, and B restarts again before they meet.

In the first case the region refuses tentative calls too. We looked for a way to serve them, by reasoning alone, and found none that keeps promise 3.
In the second history above, B and C may also have taken A's shards, and accepted updates or shown later views. A would then show a view that lacks them, as in
[M10](bugs/M10-two-hosts-serve-one-copy.md) while B is down and [M53](bugs/M53-a-restarted-node-backs-a-replaced-coordinator.md) once it is back. That A's lease never ran out until B fell silent
does not help, for B may only have been cut off from A, and have lost its power later.

[KN15](bugs/KN15-with-a-zone-down-a-second-machine-that.md) says which of these cannot be helped. `tern status` names the member that is awaited, and the command that declares it gone.
