# G40. An outcome that its task never releases stayed for good

Partly fixed. One whose id bears no day that has passed still stays.
`ForgottenDaysTest#anOutcomeWhoseIdBearsNoDayIsForgottenToo` is marked as expected to fail. It gives no wrong answer.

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
A client of an open cluster can pick such ids at will, and by reading so can a player who tries 2^40 hashes. A fix for that is left to try: to refuse an awaited id from any caller but a task.

**Attacked on real processes** Only the new ids were tried, since no run lasted a week. The forgetting was only read, in part, which found nothing. 40 tasks with keys, some nested and some with a keyed update,
were left half done by the release of disk format 4. After the upgrade each was finished, and made its updates once. So did those of [E112](E112-a-half-done-task-was-invalid.md)'s attack, whose ids bore a day.
