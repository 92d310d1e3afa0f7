# E37. One stop left a task part done for good

**Showed** A task's code was stopped once, while another of its updates waited for a cut-off region. Every retry said that it would not make the same calls.

**Cause** Since [E6](E6-a-long-cut-pays-twice.md)'s fix, a run that ends with no outcome logs its answers. That included the answer at which it was stopped, with a fingerprint that lacked the calls which follow from it.

**Fix** A run that was stopped does not log them. Its retry asks again.

**Test** `StoppedTaskTest` fails without the fix.

**Cost** That retry must come within [three and a half days](E30-an-unheard-update-strands-its-task.md).

**Attacked** Only by reading the change, which found nothing.

**Found by** A reviewer who was trying to break the fix of [E6](E6-a-long-cut-pays-twice.md).
