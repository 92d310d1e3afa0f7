# What a restore must not believe

A restore takes some actors back in time and leaves the rest of the cluster as it is. So the cluster is then full of
records that were true of a past which no longer exists, and it lacks records that the lost region would have had. Three
bugs of this kind were reported (A8 to A10 in [the list](bugs.md)), and no random seed ran a restore. This page says how
they were mended, and what turned up beside them. [The first design](recovery.md) is on a page of its own.

## Outcomes belong to an era

A region keeps an actor's outcomes for some twenty minutes after the actor has moved on. If a restore then brought the actor
back there, a repeated purchase was confirmed from an outcome that the restored state lacked.

| option (weighed, not measured) | why not, or why |
| --- | --- |
| Delete the old outcomes in every region during the restore | A late message from a leaving region can bring them back, and each survivor would have to scan all its outcomes. |
| Store the era in the outcome | A late old outcome would overwrite the new one under the same key, and the update would be applied twice. |
| **Put the era in the outcome's key** | Nothing old is ever looked up, and nothing old can replace anything new. It costs a byte a key. The restore gives the backup's outcomes new keys. |

That is only sound if an era names one history. It used to be the number of lost regions, and so was shared by every
attempt at one restore. An attempt could install a backup's outcomes and die before the actor, and the next could put back
an older state. So **each attempt has its own era**, which it takes from the topology with a random token. The same
change ends a race that we found by reading: of two restores into one heir, the first could finish, and so let actors move
and be created, while the second was still installing. Now only the latest attempt can survey, install or finish.

### Outcomes that are kept apart from the state

A copy keeps the verdicts of its region's updates, and a task's log holds the answers of other actors. Neither goes back
with the state that it tells of. In their first run, 39 of 100 new seeds failed, and 19 of the 20 failures shown were a copy that
confirmed an undone update. We had expected that, for the old documents allowed it of receipts.

These records now note the era in which they were true, and a repeat that meets an older `confirmed` is told **in doubt**, with
the reason. To tell exactly, a copy would need the version at which each of its actor's eras began, carried in every push and
stored with every copy, and a task would need that for each actor that it called. We did not build it. The price is that a
repeat which spans a restore is in doubt even if the backup held the update, or if the task touched only survivors.

A task's log also goes back with the task's own actor. A repeat was then a new task, and surviving actors applied its updates again.
Seeds 15, 26 and many more showed it as soon as they ran tasks. [Such a repeat is now in doubt](tasks.md#a-log-that-a-restore-took-away).

## Names in a new cluster

A new cluster's directory is empty, so the restore claims the old names. It did so for each actor that it installed, and
not for one of which the backups held only a pointer. The heir then created that actor by its pointer, and another region by
a fresh claim. The claim is now made with the heir's pointer, which every known name gets. That removed a case.

Seed 2 of the first run found the sibling. A new cluster was restored without one of the old backups, and gave a name to a
new actor. After a later loss that backup was offered, and its actor was installed beside the living one, which as a first
generation is not reported. Reporting those would not have been enough, since two clusters' generations of one name cannot be
compared. The topology now lists the backups that an attempt was given, and a former cluster's other backups are refused.

## A leave waits for a restore

The documents said so already, but it was true only of shards that held actors. An empty shard of the heir passed on its
pointers at once, the restore gave it more, and those were deleted with the region. We could have refused the leave, or
had a sealed shard refuse pointers, which fails the restore half way. Instead no shard begins to leave, and no leave ends,
while a restore is under way. A region that takes actors is active when the attempt begins, so none of its shards is sealed until the end.

## What else was found

| how | what |
| --- | --- |
| reading | An actor was born in one region, moved to another, and was in no backup. The two were lost one after the other. The second restore took the actor for the first heir's affair and told its own heir nothing, so both created it. |
| reading | Of two backups of one generation, the one with the later time won, by the clocks of whichever machines took them. The version now decides. |
| seed 214 of 600 | A backup "of all regions" read one of three. The directory had failed to answer once, and the host that was asked had not heard of the others. |
| seed 1618 of 2,000 more | An actor was unreachable for good. It had been on its way out of the lost region, and the heir itself had heard where to. Such hints are not stored, so the restore did not see it, and the heir answered every question with the hint. Asked about a handover that does not come, an heir with no stored record now starts from the actor's birth region or its claim. |
| seed 10217 of 2,000 with tasks | A task waited through a restore, which undid one of its updates, and a repeat that joined that same run was confirmed. A run now answers as its stored outcome would. |
| review | Whether an attempt was still the latest was asked when its parcel arrived, and the actor was written later, once its record had been loaded. With that read held back, a second attempt surveyed the shard in between, and the actor lived in both heirs. |
| seeds 2388 and 5483 | Not Tern but the scenario. It lifted the cut around a region that had not yet been declared lost, or never was because its leave had just ended, and then blamed Tern for hearing it. |

Seeds are those of `--kind recovery`, on the code of the time. Two precautions are beyond the seeds, and have scripted tests
(`OneLifeTest`, `ShardBackupTest`). A backup reads the topology again at its end, so that a region which joined meanwhile is counted. And a restore drops any
outcome of a later version than the state beside it, which a handover of several pages could leave.

## The seeds

We expected a seed to be several times dearer than an ordinary one, since each command visits 1,024 shards in every region.
With backups kept in memory it lasts about 60 virtual seconds, and took 0.22 to 0.34 s of one thread on a busy machine.

The difficulty is the judge. After a loss some actors may rightly go back, and a client cannot tell which. So the scenario looks
into the surviving stores at the instant of each loss. An actor that is resident in one may lose nothing. For any other, a new
*life* begins, and answers are compared within a life, and with what was confirmed before its backup. An answer that spans a
loss belongs to neither life, and is checked only by itself.

Only eight actors are in use at a time, and the rest sleep. Were every actor called from everywhere, every region
would know of it, and most of these bugs need a region that does not.
