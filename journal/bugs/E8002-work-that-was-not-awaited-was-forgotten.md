# E8002. Work that was not awaited was forgotten

**Fixed.**

**Found by** a scripted simulation of the contract for tasks.

**Showed** A task makes an update, starts blocking work, as for a receipt by mail, and returns without waiting for it. With the other service up, the work is done. With it down for 5 s the work was never done,
and the task was not listed. The manual says that work is tried until it returns or throws `Rejected`, and names no exception.

**Cause** A task that has returned waits for its open updates, and not for its work (`TaskRun.awaitsUpdate`). Its log is gone when the work fails. By reading, so it is with the work that loses an `anyOf`.

**Fix** Open work holds the task's end, as an open update does. The caller is answered as before, once the log holds all that the code was told, so a slow receipt does not leave him in doubt.
Another task that awaits this one does wait, since it lets go of this one's records when it is answered.

**Test** `TaskAttacksTest#workThatIsNotAwaitedIsTriedUntilItReturns`.
