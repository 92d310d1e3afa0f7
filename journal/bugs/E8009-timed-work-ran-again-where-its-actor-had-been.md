# E8009. Timed work ran again where its actor had been

**Fixed.**

**Found by** a simulation of tasks under a leave.

**Showed** A task charges a card through `within(5 min)` while the bank is down. Its actor moves, or its region leaves, and the bank comes back. The new region charged the card, logged that, and ended the task.
The old one then charged it again. Nothing had crashed, and the manual says that logged work is never done again. With no limit the card was charged once.

**Cause** `TimeLimits` tries a call again within its run, and `TaskRun.awaits` does not ask whether the log is still here. A run learns that its actor has gone only when it tries to write, or a call comes for it.
So it goes on for up to three minutes. By reading, it may also do the work after the new region has timed it out and refunded.

**Fix** `TaskSender.send` abandons a run that can no longer log, before it starts work or a query. Work that is under way as its actor moves may still be done again, as after a crash.

**Test** `TaskAttacksTest#workIsNotDoneAgainWhereItsActorWas`.
