# KN7. A restore into a new cluster fences nothing

**Open.**

**Found by** A reading of the project's own records.

**Showed** A restore into a new cluster fences nothing, so both clusters confirm if the old one is left running; a promotion by lease likewise rests on the old site's clocks.

**Takes** operator; or suspended clocks, with a lease. **Evidence** reading.

**Left to try** None named.

**Test** None.
