# U70. An attempt that came just after a task had let go of its key was applied again

**Showed** In the simulator, a task repeated an unheard payment with a key of its own after 19 minutes, and was told the outcome. The receiver then moved. A twin of that repeat, two minutes late, paid a second time.
With no move, a sweep did the same.

**Cause** The release of a [hold](E30-an-unheard-update-strands-its-task.md) ended it at once, and the outcome's own term was over. But the release also made the stamp young again, so the twin was let in.

**Fix** A hold that was released keeps its outcome for the usual term, which is longer than such a stamp is good for.

**Test** `LateAttemptTest`. Two of its four cases paid twice before.

**Cost** A key that a task gave is remembered for 20 minutes from when the task heard its outcome.

**Attacked** By reading: a release before and after a move, a sweep, a hold that is released twice, and the stamp's 17 minutes against the hold's 20. Nothing was found.
A key that tasks give again at least every 20 minutes is now never forgotten, since each release begins a new term.

**Found by** A reviewer who was trying to break the fix of [E30](E30-an-unheard-update-strands-its-task.md).
