# A standby logs, and one replica folds

## The problem

A [guest store](standby-shipping.md) was a second whole store. Three replicas logged, applied, folded, merged and snapshotted every row, though nobody reads a standby's rows before a promotion.
In a profile of one region at 60,000 calls a second, that row work was half of what a standby cost. The aim was at most 10% more CPU and 60% more bytes written than with no standby.

## The design

The answer to a span needs only the standby's header. So a `StandbyPreview` gives it as soon as the span is committed, and the entry waits in the Raft log as the replica's `Backlog`.

| who | when | does |
| --- | --- | --- |
| the leader | every 32 MiB | applies its backlog, and takes snapshots as any replica does |
| a follower | at its *window* | copies those files of the leader's snapshot that it lacks, goes on from them, and applies the few entries since |
| a follower | at one and a half windows | applies its backlog itself |
| any | at two windows | takes no more until it has applied them |
| any | for any other entry, such as a seal or a fill; before a snapshot; in an erasure | applies its backlog first |

The window is four times the data, between 256 MiB and 2 GiB, and at most an eighth of the free disk.

**Nothing new is stored.** A follower is a replica whose last snapshot is old, and whose log is long. So the disks of earlier releases open as they are, a stopped disk is read as before,
and each disk alone still yields every row. No step waits for a copy. A leader keeps nothing for one: once it has replaced its snapshot it answers with the new manifest, and the follower keeps the files that are in both.

**An erasure** has every replica apply its backlog, and then purge as before. A copy that began earlier could bring the old rows back, so each of its questions discards what has been copied.
It ends only after two rounds in which all are clean, so a copy that begins later is of a clean leader.

**What is given up.** The three replicas' tables are no longer made independently. A row that the leader's memory spoiled before its checksum was taken reaches all three.

## The options

| design | why not |
| --- | --- |
| Guests only log, and never fold | The disk has no bound, and nor has a promotion. It is the floor, measured at 7% more CPU than no standby. |
| All three fold late, in windows so large that most rows are overwritten | It needs a fold that is larger than memory. And its gain is that of small data: with more actors than a window has rows, it does all of today's work. Not built. |
| Followers take the leader's snapshot by Raft's own install | JRaft refuses a snapshot from before what a follower has applied. To hide the commits from it would keep the log in its memory, and blind the guard. |
| The leader logs its finished files | Each would be written twice on each disk. |
| Fill the standby afresh from home, in place of folding | It sends all the data between regions once a window. |
| The log and the tables on two disks, and a witness | Only this could reach 60% of the bytes. But a promoted region would begin with one copy if either were lost, and JRaft has no witness. |
| **The leader folds, and followers copy** | |
