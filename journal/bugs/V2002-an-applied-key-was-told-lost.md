# V2002. The repeat of a key was told `lost`, though a task had applied its update

**Fixed.**

**Found by** a check of clients' requests from outside.

**Showed** A task's call with a key of its own was lost, and [submitted anew](V1001-a-lost-update-ended-its-task.md). A client that repeated the key was told to submit it anew too, and so it was applied twice. No release had it.

**Cause** The new try had another id, and the key kept its first verdict.

**Fix** A task loses no such key any more. Its update of a copy [is answered only once it is journaled](V2004-a-confirmed-task-dropped-its-tentative-update.md), and a task that it calls under a key submits its own trade anew.
If another caller has lost the key, the task is told. Unless it catches that, it is listed as stuck, since Tern cannot know whether that caller has submitted it anew.

**Test** `LostUpdateOfTaskTest#aPurchaseAfterAFeeIsMadeOnceThoughItsTradeWasLost` and `#aTaskWhoseKeyAnotherCallerHasLostIsListedAndDoesNotApplyIt`.
