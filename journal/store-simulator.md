# The store in the simulator

## The problem

Four of the known ways to lose data (A1 to A4 in [the list of bugs](bugs.md)) lay in the store's founding and its guard, and no
seed ran a line of `store-raft`. Its tests used real threads and real disks, so each took seconds and tried one order of events.

## Where to cut

| option | why not, or why |
| --- | --- |
| Run JRaft itself in virtual time | Its log, its machine and its queues each own a thread, and it reads the system's clock. We did not try. |
| Simulate a whole `Replica` | The guard, the elections and the barriers would all have been below the cut, and those are what we distrust. |
| Simulate `RaftEngine` and `ReplicaStorage` | This was the plan. It leaves out the log's recovery, the snapshots' checks and the code that sets damage aside, and every later change to them would need a twin. |
| **Replace only what is not ours** | Chosen. Three things are stand-ins: JRaft's node, RocksDB and the file system. |

The cut turned out small, because the store already reached its files through `Path` and JRaft through a dozen methods.
`StorePlatform` holds the ports. The scrubber and the identity files were written at the same time as the simulator, and ran in it
with no port of their own.

- **`SimRaftNode`** speaks JRaft's own messages, and drives the shipped log, ballot and machine through JRaft's own interfaces. It was
  written from JRaft 1.4.1's source, and copies its weaknesses on purpose: a leader remembers only a follower's next index, a lone member
  elects itself, and a newcomer counts as caught up while it is a thousand entries behind.
- **`SimDisk`** is a `java.nio.file.FileSystem`. A power cut keeps each unsynced sector or not, and undoes any tail of the unsynced changes of
  names. A process can also die at its n-th write or fsync, which is in the middle of a job that otherwise runs as one step.
- **`FileTables`** keeps the rows in memory, and in one checksummed file.
- The store logs each rare branch, so **the log is where the seeds count them**. A replica answers any exception by reopening, so the log is also
  where a seed notices one that no disk caused.

## What a seed may expect

A confirmed write on two disks of three cannot survive the silent loss of both, so faults at random would only produce false alarms. A seed is a
series of *episodes* instead. Each begins with a whole store, so it is known how many copies it can destroy, while crashes, pauses and cuts
overlap freely. Where data really is destroyed, the store must give no answer that shows it until the operator has accepted the loss, and
only the writes confirmed since the surviving disk was last seen to have everything are then excused. They are excused in every group, though on more than three
machines some groups may have lost just one disk.

We first assumed that every replica has a write 1.5 s after it was confirmed, and that three replicas under one leader are three members.
Both gave false alarms. The seeds now wait until the logs have the write, and until the store has looked whole for a second.
That wait first took its target from the replicas' health, which is up to a tick old. In seed 8065889 a write was confirmed 9 ms before an episode, and the laggard's feed
had stalled. The write was neither awaited nor excused, so its accepted loss passed for a fork. The target now comes from the logs themselves.

We also assumed that an old copy of a disk is of the present store. In seed 5001760 it was not: the founder had lost its disk before anybody heard
of its store, and had founded another. The node rightly refused the copy, and no operator came. In the episode of one old disk, the operator now replaces a disk
that is refused and is of another store, and no other (`LostFoundingTest`). The episode of two bad disks can draw such a copy too, and its operator does not yet compare ids.

## What it found

On the code from before identities, 153 of the first 300 seeds failed, most of them in the episodes of A1 to A4 and B7, and a few for a mistake in the seeds themselves. On the mended code they found
these, which are in [the list of bugs](bugs.md) too.

| | how it showed |
| --- | --- |
| The word to accept a loss also covered the next loss | forks, in 10 seeds of 1,500 |
| A replica that ran through an accepted loss won a later term with the log that had been given up | a fork, in 1 seed of 2,500 |
| Two old disks called back a node that their group had left, and served the old state with it | a loss, in 1 seed of 4,000 |
| One foreign disk made a sound node refuse its own, and advise emptying it | stuck, after the operator obeyed |
| A newcomer counted as an emptied member | stuck, until a loss that never happened was accepted |
| The best log was on a node that had left the group | stuck for good |
| A node that had just left group 0 could not find it | stuck for good |
| A replica was not told that a member was gone | stuck for good |
| A lone replica was moved only to even out load | stuck, if its new home crashed |

Most of these are in changes of members. A change is over in a few milliseconds, so the seeds now aim faults just after one. We had
first let the operator accept a loss when a newcomer looked emptied, taking that for something that the guard could not know. Then a seed
showed that one emptied disk and one crash were enough, and it turned out that the newcomer can know: when it is admitted, no log names it.

## What it does not cover

- JRaft's own bugs, and any way in which `SimRaftNode` differs from it. No test runs both on one script. `JRaftInternalsTest` pins what the store relies on.
- RocksDB, and races between threads: a job is one step, except where the process dies in it.
- The hosts. A seed's clients use the store's port as a host does, but no actor runs on it. Of a leave, only the directory's part is played.
- Two disks that go bad silently while the third lags (an old one beside a damaged one is dealt only after the writes have paused), and the disk of a group that has one replica. Those are losses that nothing can notice.
- Two old disks from before a change of members, if the node that left never learned of it or has lost its disk too. That loss is noticed only if the new member speaks first.
- A group that has lost a majority for good, and PostgreSQL.

## A hundred thousand ordinary seeds are not enough for the store

They hold about 17,000 of the store's. Runs of the store's seeds alone kept finding forks after ordinary runs had gone quiet, each a new race of two bad disks with a change of members or a restart.

| commit | store seeds | failed | of which forks |
| --- | --- | --- | --- |
| d34b641 | 50,000 | 7 | 2 |
| f19276f0 | 96,000 | 2 | 1 |
| 7a708b64 | 96,000 | 3 | 3, of which one was a fault of the scenario |

All twelve are mended. No such run has been made since the last of them, and the rate was not falling, so expect another to find more.
