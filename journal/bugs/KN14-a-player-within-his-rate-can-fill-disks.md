# KN14. A player within his rate can fill disks and watch budgets

**Open.**

**Found by** A reading of the project's own records.

**Showed** A player within his rate can fill disks and watch budgets, and leave any number of unfinished tasks for a week.

**Takes** a hostile player. **Evidence** reading.

**Left to try** None named.

**Test** None.
