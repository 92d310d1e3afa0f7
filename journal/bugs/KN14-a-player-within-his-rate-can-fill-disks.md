# KN14. A player within his rate can fill disks and watch budgets

**Open.**

**Found by** A reading of the project's own records.

**Showed** A player within his rate can fill disks and watch budgets, and leave any number of unfinished tasks for a week.

**Takes** a hostile player. **Evidence** reading.

**Left to try** None named.

**Test** None. There is no quota on what a subject stores, so a case has no bound to assert: any amount that it wrote could be within one. [G6](G6-unraised-floor.md) has a case for one player's share of an actor's header.
