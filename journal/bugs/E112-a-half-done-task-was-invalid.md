# E112. A half-done task was told that its key was another method's

**Showed** A task gave its own idempotency key to an update of its own actor. In a cut it was answered *invalid*, and told to use a new key, although its debit was applied.

**Found by** a tester, on real processes. A developer found the other two ways while mending it.

**Cause** A task's outcome is kept under its key, as an update's is, and an unfinished task has none. So an update could take the place, and a retry looked no further.
A task that did finish overwrote the update's outcome, and then that update's repeat was invalid. And a retry was invalid if it came while another task, under the same key, was reading the log.

**Fix** Only a task with no log is told that its key is taken. If an update has the key, or waits to run under it, the task's outcome goes to a record of its own (`TaskOutcomeLocation`).
An attempt that meets another task under its key is refused until the log has been read.

**Test** Four cases of `TaskKeyTest` fail without the fix.

**Cost** A task with a key looks for one more record, which the filter of keys mostly answers. An outcome that is kept apart stays for a week.

**Attacked on real processes** The case that first showed it passes. In 6,690 calls, up to two tasks and an update raced under one key, through three regions, with moves, a cut and a kill. Some tasks gave that key to an update of their own.
No final answer changed on a repeat, no update was applied twice, and no call that was invalid had an effect. Five half-done tasks that the release of disk format 4 had called invalid were finished after the upgrade.
