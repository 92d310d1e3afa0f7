# G40. An outcome that its task never releases stays for good

**Open.** It is the cost of the fix of [E30](E30-an-unheard-update-strands-its-task.md), and gives no wrong answer.

**Shows** A task is never retried, or its release is lost, or the receiver moves before the release comes. About 130 bytes then stay on the receiver's disk, and the key in its filter. No budget counts them.
A client of an open cluster can pick such ids at will, and by reading so can a player who tries 2^40 hashes.

**Cause** The receiver cannot tell a task that is dead from one whose clocks stand still.

**Fix** Not tried. To drop stubs after a fixed time would bring [E31](E31-an-outage-makes-an-update-look-young.md) back for longer outages. The receiver would have to know the task's actor, and ask it.
Or each awaited call could bear the time at which its task began, and an actor's stubs be folded into one record of the latest such time. A repeat from no later than that would be in doubt.

**Test** `UnheardUpdateTest#andSoIsOneWhoseTaskWasNeverRetried` is expected to fail.
