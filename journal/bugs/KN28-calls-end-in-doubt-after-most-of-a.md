# KN28. Calls end in doubt after most of a region's clocks have gone back

**Open.**

**Found by** A reading of the project's own records.

**Showed** Sound calls end in doubt after most of a cut-off region's clocks go back over four minutes, or while the floor from clocks that were long ahead is in force.

**Takes** several faults. **Evidence** reading.

**Left to try** None known.

**Test** None.
