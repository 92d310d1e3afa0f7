# E10. An `OutOfMemoryError` that the game logs ends node after node

**Shows** Blocking work asks for a string that is too long, which throws without taking memory, and the task logs that. One call, retried under its key, ended
two nodes of three.

**Cause** `OutOfMemoryExit` halts the process for such an error in nearly any logger, the game's too, and does not look at the heap.

**Fix** Not tried yet. Ignore what is logged within a run or in blocking work.

**Test** `./tern bugs E10`.
