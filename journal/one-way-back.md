# One way back in time

Tern had two. A restore took actors back under a new era. `tern accept-loss` let a store group go on in place from the best disk that was left, and told the shards
through their epochs. Each thing that a restore had learned to distrust had to be learned again for the second way: names (S120), letters' numbers (S121), tasks' logs (S122, S150),
backups (O160) and topologies (G62). Two wrong answers were left that it could not mend. It could not know that the cluster had no other region
([S123](bugs/S123-a-loss-was-accepted-beside-a-leaver.md)), and it gave letters and reminders a second turn ([S181](bugs/S181-a-letter-gets-a-second-turn-after-a-loss.md)).

So the command was deleted. That was only fair once `tern backup --stopped` and a restore kept what it kept.

## The gap

We took it to be three things: tentative updates, receipts, and the idempotency keys of multi-instance actors. The third was a wrong guess, which the documents shared.
A sequencer keeps its verdicts on keys among its actor's outcomes, and every restore already brought those back.

| option (weighed, not measured) | why not, or why |
| --- | --- |
| Fill the new cluster's store with the old rows as they are | That is the old command under another name. Shards of different ages would need all its guards, and the directory its names. |
| Put the old copy in place of the heir's, under the heir's id | The heir may have used the actor already, since a copy takes updates before its sequencer is restored. Two journals cannot be merged by position. |
| Submit each journaled update anew at the heir, under a key made of its id | Before the actor is installed, an attempt that is cut short and repeated with a later backup applies it twice. After, such an attempt loses it. In one batch with the actor, a long journal does not fit. |
| **Submit the journal to the restored sequencer in the lost region's name** | A sequencer stores each region's position with its state, and never forgets one. So any attempt may offer any batch to whichever state was restored, and it is applied once. |

The restore then does what a leaving region does. It folds the new verdicts into the copy's accounts, and bequeaths those, the archive and the named outcomes to the heir, whose code for a
leaver's receipts answers for them. A sequencer keeps a lost region's verdicts until the restore ends, so that a repeat finds them again.

A copy is used only if its actor goes on from the same snapshot, or has no state in any backup of a new cluster. Otherwise its verdicts could be of a state that was not restored. In a cluster of one
region the copy and the sequencer are in one shard, so this leaves out only a disk that is older than another backup. Positions would make it safe to send a journal to a sequencer
that survived in another region, too. The old command never did that, and it was not built.

### On real processes

Twenty-four clients sent 13,799 updates to a cluster of one region of the last release, three quarters of them tentative. All three nodes were killed under that load, and two disks emptied. The same third disk then went three ways.

| | entries | the last 446 receipts | repeated keys that got their first outcome |
| --- | --- | --- | --- |
| `tern accept-loss` | 13,800 | confirmed | 394 of 394 |
| a stopped backup of the last release, restored | 13,786 | invalid | 387 of 387 |
| a stopped backup of this one, restored | 13,800, in the same order | confirmed, at the same versions | 394 of 394 |

The backup took 6 s and the new cluster 15 s, against 3 s for the command, on three busy cores. That grows with the data.

### What is still different

| | accepted loss | restore |
| --- | --- | --- |
| the cluster's name | stays | is new, and Java clients must be told |
| a receipt of an update that no disk holds | rejected | not known |
| a task that had begun, in a group that lost nothing | went on, though its callees might have lost its earlier steps | in doubt |
| bans of methods | stay | are made again when the method next has to be stopped |

### Why a restore finishes no task

Once shards finished tasks by themselves, we asked whether they could finish restored ones. This is reasoned, and was not built. A task takes gold from A and gives it to B, and its log is in a third shard.

| the backup has | finishing the task would |
| --- | --- |
| a log that says that A has paid, and A from before that | make gold |
| a log from before B was paid, and B from after the task had released its outcome | pay B twice |

A live backup can hold either, for it holds letters back and not tasks' calls. So can stopped disks, for the one disk that is left of a group cannot know that it lacks nothing. The old command ran the same risk in a group that had lost nothing.
A task would be safe if its own group and all its callees' had kept two disks. But on three nodes every group loses the same two, and a task's next callee is not known before it runs. So such tasks stay in doubt, and are listed.
Some whose own actor survived are [now finished](bugs/KN5-a-restore-finishes-no-task-that-had-begun.md).

## Letters and reminders

Deleting the command would only have moved S181, for a restore had the same fault.

A receiver forgets a sender once all is acknowledged, and then turns away any stamp as old as the one that it forgot. A live sender takes a later stamp and comes again. That is sound only because it knows that
those letters had no turn, and a restored sender does not. So its channel keeps its stamp for as long as it has letters from before the restore. If the receiver remembers them or accepts the stamp, all is as usual.
If it asks for a later one, they become dead letters. Their `orElse` is not sent, since a refund beside a payment would make gold.

To set every waiting letter aside would have needed no stored state. But a backup holds letters back, so it has many, and those between two restored actors would all have waited for an operator.

A reminder that is overdue may have fired, and nothing can tell. It becomes a dead letter too, even one to the actor itself, whose update may send letters. An earlier attempt at this failed because it also struck after a gone member,
when nothing was lost. Now only a restore does it, and not one in which a whole cluster goes back to a live backup ([U7](bugs/U7-letter-between-two-reads-of-a-backup.md)).

## A gone member

A restarted group that goes on without a member must skip terms, or that member's log could later pass for the better one. The step was 10⁹, and the store derived its epochs from the number of steps, so the shards took it
for a loss (S180) and there could be only 31 (S66). It is now 10¹¹, and the count of losses is taken modulo that. So an old log replays as it did, and the count never rises again.

The price lies outside the fault model. If a second disk is a snapshot just then, the group may grant an epoch again, as it may whenever two disks go back. The store's judge excuses that only under a new cold start's id, which is what makes a shard doubt its past.

## What the seeds found

| how | what |
| --- | --- |
| 1 of 300 recovery seeds | A restored receipt was called invalid while the heir was leaving. Only a leaving issuer was refused; now its successor counts. |
| 2 of 300 | A new cluster that loses one of its own regions before its first restore ends refuses that region's stopped backup, as being of its own name. It is [mended](bugs/U225-a-new-clusters-own-disks-were-refused.md), and the seeds take such backups. |
| two later seeds | Not Tern but the judge. It held an actor's rollback to a backup that was taken after it, which could not happen before a region lost during a restore had its disks saved. |

## What could not be deleted

We had meant to delete the shards' guards too: the window of 15 minutes, the mark on task logs from before a loss, the skipped numbers of letters, and the least epoch. But what an old store lost is still missing from it. A sender that has slept since
still has to skip, a log that was cut short can be repeated for a week, and old entries must replay under the epochs that they had. Converting all that at the upgrade would have taken more code than it saves. The guards stay, and nothing new reaches them.
They can go with the support for disk format 5.
