# KN23. A region that restarts while another is out of reach

**Open.**

**Found by** A reading of the project's own records.

**Showed** A region that restarts while another is out of reach (two others, if there are four or more) confirms nothing until that is back or `tern vouch` is given; new names wait likewise after the directory restarts.

**Takes** several faults. **Evidence** real.

**Left to try** None for three regions.

**Test** `UnheardWitnessTest#aRegionThatRestartsOnItsOwnDisksConfirmsWhileAnotherIsAway` is marked as expected to fail.

**Since then** `tern vouch` [has been removed](../remedies.md).
