# D640. The restore of one region left its trades with others half applied

**Fixed** as far as can be: no trade is torn without `--accept-data-loss`. One of which no record is left is a limit of [the fault model](../../docs/promises.md#what-no-system-avoids).

**Showed** A buyer in a region that was lost had his gold again after the restore, while the seller elsewhere kept it too. Nothing listed such trades.

**Found by** Reading the design of trades against that of restores.

**Cause** A trade left no trace once all its actors had applied it.

**Fix** Each actor keeps a record of its trades for a week. A restore runs the missing parts again, and names each. [The journal](../trades.md#a-lost-region) has the options.

That still tore trades in three ways, with only a printed line, when it was too late to add a better backup. A survivor's ring of 65,536 records had come full circle, a restored actor lacked over 512 KiB of trades, or a part had over 1 KiB of arguments.
The restore now looks for all three before it installs any actor, and refuses. A full ring counts only if a record is in neither the ring nor a backup, and may be newer than the lost regions' backup. Before, each full ring was named.
Stopped disks no longer count as a recent backup, here or for the week, since they may be of any age.

**Cost** A shard with an actor of so many or so large trades is read and surveyed once more. The refusal comes after moves have been stopped, and they stay so until the command is repeated.
A ring's dropped records do not say whom they were with, so the operator is asked even if all those partners survived.

**Left** With the flag those trades are torn, as they are in a new cluster from separate backups, or if no lost region has a backup.
Nothing can give back a part of which no record is left, and a survivor cannot keep records without bound.

| option | why not |
| --- | --- |
| Refuse a trade that would drop a record from after the last backup | A busy house would stop trading whenever a backup is late, and for good in a cluster that takes none. |
| Keep dropped records in the shard, outside moves and backups | It is a new kind of row, takes 7 GB a week at 50 trades a second, and the restore holds all records in memory. |
| Give an actor its parts in several batches | This one could mend the limit of 512 KiB. The actor would have to stay closed between them, through crashes and repeats, which needs a stored mark and a new request. |

**Test** `RestoredTradesTest#aRegionThatIsLostAmidTradesAndMovesLeavesNoneTorn`, and the five cases after it. `FullTradeRecordsTest` has the refusals.

**Checked** By a second reading of the changes to `RestoredTradesTest`, which run in virtual time. The case of a coordinator that lacks too many trades keeps its assertions, and adds the refusal.
`FullTradeRecordsTest` replaces the case of a full ring, and tries both sides of its limit. It had lost the check that a restore which goes ahead names the actor. `#oneThatAcceptsTheLossStillNamesTheActor` puts that back.

**Test of the limit** `HalfRestoredTest#aTradeThatIsOverAWeekOldIsTornOnlyByARestoreThatAcceptsTheLoss`.
