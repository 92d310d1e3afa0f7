# KN5. A restore finishes no task that had begun

**Fixed, but for a limit.** It is fixed for a whole cluster, whose backup is [one cut](../consistent-cut.md) and whose restore finishes every task. For one region that comes back from a backup, the loss is a limit, and the restore names where it may lie.

**Found by** A reading of the project's own records.

**Showed** While a region is down, each payment to one of its players debits the payer and waits. After the restore all those tasks were stuck, and each debit stood without its credit until someone mended it by hand.

**Cause** A log from before a restore may tell of updates that were undone, and a task cannot learn which actors went back. So every such log was distrusted.

**Fix** A task does know whether its own actor went back. If that did not, the log is whole and the actor's updates stand. The replay then goes on from a step of before the restore if the step heard from no other actor.
An update that it left open must be one that never arrived, or one that is saved with its outcome and reaches no third actor. A restored receiver then has both or neither, so a repeat is applied once.
A trade, a task or an update that sends letters may have left something at a survivor, so it stays in doubt. So does [one that another task called](O4101-a-restore-finished-the-subtask-of-a-task-in-doubt.md), and a task of an earlier release, which someone may have mended.

**Cost** A stuck task of a surviving actor runs its code again at each try, up to the first answer of another actor. It makes no call and does no blocking work.

**A whole cluster** With no fault at all, a backup that was taken while 200 purses paid each other by tasks restored with 87 gold too many, and listed no stuck task. Its shards had been read at different moments.
The seeds of `--kind backups` show that, and `HalfRestoredTest#aTaskThatHadMadeItsFirstUpdateMakesItsSecond`.

**Left, when one region is restored**

| a task that | is | what a fix would take |
| --- | --- | --- |
| has heard from another actor, even one that survived, or was called by a task | listed | Each answer would have to name its actor's era, in the log and on the wire. |
| belongs to an actor that went back beside survivors | listed, if the backup has its mark | Its callees did not go back with it, so [finishing could make gold](../one-way-back.md#why-a-restore-finishes-no-task). |
| ended between the backup and the loss | perhaps half undone, and named by its actors | Its updates are on no copy that is left. |
| was answered just before the loss, updated only multi-instance actors of other regions, or whose actor moved in a way that no backup or survivor shows | perhaps half undone, and named by one of its actors | To name both, each call would have to bear its task's actor. |

All come of updates that are on no copy that is left. A promotion avoids them.

**Naming them** An ended task left nothing to find it by. Actors of one region go back together, so a torn task either crossed regions, or one of its actors has since.
For the first, both regions keep the time at which the two actors last met, for a week (`TaskPartner`). The restore names each such pair of which one goes back, and each actor that it knows to have crossed.
It errs towards naming: a task of the 10 s before the backup is named too, and so is one whose only update is undone.

A pair is noted only when the task releases its update's outcome, which a loss or a crash can prevent. So a region also keeps, for each actor and other region, when a task's update last passed between them, and when the actor last came from there (`RegionContact`).
That row is written as the update or the actor passes. The restore names such an actor unless a pair has told more.
It costs one more small row for an update across regions, and one for a move. A sequencer cannot tell a task's own key from a client's, so it names an actor that took either from the lost region.

| what is kept | verdict, by reasoning |
| --- | --- |
| A record of each task, as for [a trade](../trades.md#a-lost-region) | A million players with a task a minute leave 10¹⁰ rows a week, in every backup too. |
| The same in a ring | The busiest actors' partners would go unnamed. |
| One row for each pair, which moves with its actors | Built first. But a match has a fresh key, so its pairs never repeat: 15,000 payouts a second make 18 billion rows a week. |
| **The same, only for pairs in different regions** | Such an update costs a small row in each region, and no message. A game whose fresh actors pay across regions still has two rows a payout for a week. |

**Test** `SurvivingTaskTest`. Three cases fail without the fix, and two without its conditions. On three real regions, 40 payments to players of a dead region were all finished, once each, within 40 s of its restore.

**Test of what is left** `SurvivingTaskTest#oneThatHadEndedKeepsItsUpdateOfASurvivorAndLosesThatOfAnActorThatWentBack`, `#theRestoreNamesATaskOfALostActor…`, and the four cases after it. Without the contacts, those four name nobody.
Three more cases have a task that a letter started, one that fell asleep after the backup, and one that woke after it. Each is named.

**A survivor's sleeper** went on though an earlier update of it was undone, and so made gold: it woke with its log dated as new.
It now keeps the number of the last cut that its host had heard of, and the restore records that of its backup. One that fell asleep before the cut goes on. Any other is judged as if it had been awake, and so is listed if it had heard from another actor.
That lists some sound ones, and all such sleepers where [there is no number](../begun-tasks.md#options). One that fell asleep under disk format 8 is older than every backup that has a number. A restore that ran under that format is not judged anew.
`SurvivingTaskTest#suchASleeperIsListedAndPaysNothing` and the seeds of `BegunTasksTest` show it.
