# E8002. Work that was not awaited was forgotten

**Open.**

**Found by** a scripted simulation of the contract for tasks.

**Showed** A task makes an update, starts blocking work, as for a receipt by mail, and returns without waiting for it. With the other service up, the work is done. With it down for 5 s the work was never done,
and the task was not listed. The manual says that work is tried until it returns or throws `Rejected`, and names no exception.

**Cause** A task that has returned waits for its open updates, and not for its work (`TaskRun.awaitsUpdate`). Its log is gone when the work fails. By reading, so it is with the work that loses an `anyOf`.

**Fix** A lead: let open work hold the task's end, as an open update does. The caller then waits for it too, unless he is answered before the mark goes.

**Test** `TaskAttacksTest#workThatIsNotAwaitedIsTriedUntilItReturns`, in [a patch](../unlanded-task-attacks.diff).
