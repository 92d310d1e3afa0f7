# E3101, E3104. Finer guesses at a refund ended a task half done, and held a refund back

**Fixed.**

**Found by** a test of recent fixes from outside. No release had it.

**Showed** An outage of 12 s rejected a task after its debit, since its cleanup read a captured future (E3101). A refund that came before its callback read the failure was never sent (E3104).

**Cause** An attempt at [E1102](E1102-a-refund-was-never-sent.md) judged a call by whether its callback had yet read a parameter, or a captured future or flag. Counts read such things too, and refunds can go by others.

**Fix** The attempt is undone.

**Test** `TaskShapesTest`, with the forms `OBSERVE_CAPTURED` and `REFUND_THEN_LOOK`.
