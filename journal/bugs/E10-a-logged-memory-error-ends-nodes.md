# E10. An `OutOfMemoryError` that the game logged ended node after node

**Showed** Blocking work asked for a string that is too long, which throws without taking memory, and the task logged that. One call, retried under its key, ended
two nodes of three.

**Cause** `OutOfMemoryExit` halted the process for such an error in nearly any logger, the game's too.

**Fix** It ignores what is logged in a run, in blocking work, or with a woven class on the stack. A heap that is really full is still found by the heap's own watcher.

**Test** `FullHeapTest#anErrorThatTheApplicationLogsEndsNoNode` fails without the fix. On real processes no node ended.

**Cost** If the game is the first to log a full heap, the node ends up to three seconds later. A thread of the game's own that dies of such an error still ends its node.

**Attacked** By reading. Nothing was found.

**Found by** The reviewers of `675720e5`.

**Test of what is left** `FullHeapTest#norDoesOneThatEndsAThreadOfItsOwn` is marked as expected to fail. A thread asks for too long a string, and the process ends.
