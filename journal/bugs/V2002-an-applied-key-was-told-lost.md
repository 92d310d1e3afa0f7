# V2002. The repeat of a key was told `lost`, though a task had applied its update

**Partly fixed.** It is still so if a client lost the update under that key before a task used the key too. That verdict was true and final when it was given, and the task must still end.

**Found by** a check of clients' requests from outside, with slow disks and one kill.

**Showed** A task's update with a key of its own was lost, and [submitted anew](V1001-a-lost-update-ended-its-task.md). A client that repeated the key was told to submit it anew too, and so it was applied twice.

**Cause** The new try has another id, and the key keeps its first verdict.

**Fix** A task's update [gets no tentative answer until it is journaled](V2003-a-confirmed-task-dropped-its-tentative-update.md). One that dies with its host is so repeated under its key, which is never called lost.

**Test** That of V2003.
