# KN15. With a zone down, a second machine that loses its power or its disk, or a restart of both survivors, stops the region, tentative calls too, until the zone is back or `tern gone` is given

**Open.**

**Found by** A reading of the project's own records.

**Showed** With a zone down, a second machine that loses its power or its disk, or a restart of both survivors, stops the region, tentative calls too, until the zone is back or `tern gone` is given.

**Takes** several faults. **Evidence** real (the wait), reading.

**Left to try** None thought safe.

**Test** None named.
