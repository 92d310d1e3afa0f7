# E10508. A confirmed task was in doubt when repeated

**Fixed.**

**Found by** a season of a game, played from outside on real processes. Reading then found the second case.

**Showed** A task was confirmed, and work that it had not awaited paused between attempts. Repeats were told that it was asleep. On a full host, repeats of sleeping and ended tasks were refused.

**Cause** A sleeper kept only its log. Room was asked for before anyone knew whether the call was new.

**Fix** A sleeper keeps the outcome that it gave. A keyed call is refused for room only once its records show that it is new. See [the rule](../begun-tasks.md).

**Cost** The outcome's bytes in the header. A task that fell asleep under an earlier release is in doubt until it next wakes.

**Test** `BegunTasksTest`, which repeats calls at any time, and on full hosts.
