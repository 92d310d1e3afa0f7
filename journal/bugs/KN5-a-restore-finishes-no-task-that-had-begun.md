# KN5. A restore finishes no task that had begun

**Partly fixed.** A task in a surviving region that has heard only from its own actor is finished.

**Found by** A reading of the project's own records.

**Showed** While a region is down, each payment to one of its players debits the payer and waits. After the restore all those tasks were stuck, and each debit stood without its credit until someone mended it by hand.

**Cause** A log from before a restore may tell of updates that were undone, and a task cannot learn which actors went back. So every such log was distrusted.

**Fix** A task does know whether its own actor went back. If that did not, the log is whole and the actor's updates stand. The replay then goes on from a step of before the restore if the step heard from no other actor.
An update that it left open must be one that never arrived, or one that is saved with its outcome and reaches no third actor. A restored receiver then has both or neither, so a repeat is applied once.
A trade, a task or an update that sends letters may have left something at a survivor, so it stays in doubt. So does [one that another task called](O4101-a-restore-finished-the-subtask-of-a-task-in-doubt.md), and a task of an earlier release, which someone may have mended.

**Cost** A stuck task of a surviving actor runs its code again at each try, up to the first answer of another actor. It makes no call and does no blocking work.

**Left**

| a task that | is | what a fix would take |
| --- | --- | --- |
| has heard from another actor, even one that survived, or was called by a task | listed | Each answer would have to name its actor's era, in the log and on the wire. |
| belongs to an actor that went back, as all do in a new cluster | listed, if the backup has its mark | A backup reads the log and the callees at different moments, so [finishing could make gold](../one-way-back.md#why-a-restore-finishes-no-task). All tasks would have to stand still for as long as each backup runs, and their callers time out. |
| ended between the backup and the loss, or ran during the backup and has no mark in it | perhaps half undone, and **not listed** | Nothing is left to find it by: its steps are deleted when it ends, and its outcome after 20 minutes. Each callee would have to keep a record for a week, as for [a trade](../trades.md#a-lost-region). |

Each of those changes a format or stops ordinary use, and none was built.

**Test** `SurvivingTaskTest`. Three cases fail without the fix, and two without its conditions. On three real regions, 40 payments to players of a dead region were all finished, once each, within 40 s of its restore.

**Test of what is left** `SurvivingTaskTest#oneThatHadEndedIsWholeOrListed` and `HalfRestoredTest#aTaskThatHadMadeItsFirstUpdateMakesItsSecond` are marked as expected to fail.
