# E8. A cancelled reminder fired

**Showed** A reminder fell due on a node whose build lacked its method. It was then cancelled, and fired after the upgrade all the same.

**Cause** A reminder or timer that could not run was made a letter in the mailbag, where `cancel` does not look.

**Fix** An actor's own reminder that cannot run keeps its name and its place in the agenda, and is tried again within 5 s. Later ones go on meanwhile. A timer is started again.

**Test** `UpgradeAftermathTest#aReminderThatWaitsForItsMethodCanStillBeCancelled`, the first case, failed before and passes. `#remindersThatWaitForTheirMethodKeepTheirOrderAndHoldUpNoOther` guards their order.

**Cost** Each try saves the actor's header. A timer that waits is lost with its host, as any timer is.

**Attacked** By reading: cancelling, replacing, and the alarm of a reminder that waits. Nothing was found.

**Found by** The reviewers of `675720e5`.
