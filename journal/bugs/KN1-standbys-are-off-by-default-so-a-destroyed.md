# KN1. Standbys are off by default, so a destroyed region goes back to its last backup

**Open.**

**Found by** A reading of the project's own records.

**Showed** A destroyed region's actors go back to the last backup, and gold that they had given away exists twice, because standbys are off by default (a trial lost 222 of 301 confirmed updates).

**Takes** outside: one region destroyed. **Evidence** real.

**Left to try** Turn standbys on by default. They cost 25 to 36% more CPU; a longer gap between shipments is untried.

**Test** `./tern sim --kind recovery` (allows it).
