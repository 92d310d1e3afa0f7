# E150. A task whose result was too large was *invalid*, though its updates stood

**Showed** With no fault, a task made a debit and returned 9 MB. It was answered *invalid*, which says that nothing has changed. A caller who mended the call paid twice.

**Found by** two testers, each on real processes.

**Cause** The task gave the answer that an update gives for such a result. The update is undone, and the task is not.

**Fix** It is rejected, like a task that throws after its updates, and the reason says that they stand.

**Test** `HalfDoneTaskTest#aResultThatIsTooLargeRejectsTheTaskAndSaysThatItsUpdatesStand` fails without the fix. The first tester's script passed afterwards. `WaywardActorTest#aTaskWhoseResultIsTooLargeIsToldSo` expected *invalid*, and now expects the rejection and its reason.

**Cost** Over HTTP such a task is no longer a 413.

**Attacked on real processes** Tasks made a debit and then returned 9 MB, called a task that did, sent 9 MB of arguments, or returned a set that cannot be encoded. Each was rejected, never invalid, and a repeat through another region had the same answer and made no second debit. A result of 8 MB that grows sixfold in JSON was confirmed.

**Checked by another** By reading. The case of `WaywardActorTest` demanded the very answer that was the bug, so it had to change. It is stricter now, since it checks the reason too.
