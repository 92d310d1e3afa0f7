# KN28. Calls end in doubt after most of a region's clocks have gone back

**Open.**

**Found by** A reading of the project's own records.

**Showed** Sound calls end in doubt after most of a cut-off region's clocks go back over four minutes, or while the floor from clocks that were long ahead is in force.

**Takes** several faults. **Evidence** reading.

**Left to try** None known.

**Test** `ClocksSetBackTest#aCallThatARightClockDatedIsConfirmedAfterTheNodesWereLongAhead` is marked as expected to fail, and shows the floor.
The cut-off region did not reproduce in one try: its only node was set back by two hours, an hour into the cut, and its next keyed update was confirmed after healing. Why was not traced.
