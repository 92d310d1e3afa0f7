# G40. An outcome that its task never releases stayed for good

**Fixed** for all that a client or a task of this release can do. It gave no wrong answer.

**Showed** A task is never retried, or its release is lost, or the receiver moves before the release comes. About 130 bytes then stayed on the receiver's disk, and the key in its filter.
**Found by** a developer, as the cost of the fix of [E30](E30-an-unheard-update-strands-its-task.md).

**Cause** The receiver cannot tell a task that is dead from one whose clocks stand still. To drop a stub after a fixed time would bring [E31](E31-an-outage-makes-an-update-look-young.md) back for longer outages.

**Fix** An awaited id, and a postmark, now bear the day on which their task began. After a week a sweep deletes the outcome, and in the same batch the shard notes its day, in one bit (`ExpiredTaskDays`).
An id of such a day that has no outcome is in doubt. That rests on no clock. The days go along with a handover, to an heir, and on to a region that joins again.
A backup needs none, since a restore leaves every earlier task in doubt.

The receiver's wall clock only keeps it from forgetting a day that is less than a week past. One latest day for each shard would be smaller, but a clock that was far ahead could then hold up all tasks until that day.

**Test** `UnheardUpdateTest#andSoIsOneWhoseTaskWasNeverRetried` failed before, and passes unchanged. `#andThePostmarkOfSuchATask` is its twin.
`#whatWasForgottenIsNotAppliedAgainAfterARestartOrAMove` and `ForgottenDaysTest` pay twice if the days are left out of a handover, a bequest or an estate. `OldTaskTest` resumes a task of disk format 4 under the ids that it had.

**Cost** A task that is retried over a week after it began, or began on a host whose clock is that far behind, may be left in doubt at a shard that has forgotten another task of its day.
An awaited id has 72 bits of its own, and had 88. Such a shard's record of itself grows by 46 bytes for each year since 2026. Wire and disk format 5.

**Left** The stubs of tasks that began under disk format 4, or on a clock that showed a year before 2026, stay. Those of a day to come stay until it has passed.
In a cluster without tokens, a forged receipt can still leave one, since a client may rightly ask after a receipt that a task has given it.

**Forged ids** A client of an open cluster could pick such ids at will, and by reading so could a player who tried 2^40 hashes. A host now takes a write under an awaited id, or with a postmark, only from a node.
The hash of a key or a subject is never an awaited id. A task's day comes from the region's clock.
The marked case, `ForgottenDaysTest#anOutcomeWhoseIdBearsNoDayIsForgottenToo`, wanted a client's forged outcome to be gone after nine days. As `#aClientCannotCallUnderSuchAnId` it wants it never to be kept, and fails without the check (`G40-client-awaits`).
The other cases there, `LastRelaysTest` and `OldTaskTest` now send their task's ids from a node. No test shows the hash, for want of a preimage.

**Attacked on real processes** Only the new ids were tried, since no run lasted a week. The forgetting was only read, in part, which found nothing. 40 tasks with keys, some nested and some with a keyed update,
were left half done by the release of disk format 4. After the upgrade each was finished, and made its updates once. So did those of [E112](E112-a-half-done-task-was-invalid.md)'s attack, whose ids bore a day.

**Test of what is left** `ForgottenDaysTest#theOutcomeOfAnOldTaskIsForgottenToo` is marked as expected to fail. No case has a forged receipt.
