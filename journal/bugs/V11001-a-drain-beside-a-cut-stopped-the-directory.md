# V11001. A drain beside a cut stopped the directory

**Fixed.**

**Found by** A reading of the design, and then a test of the core from outside.

**Showed** Of two regions the younger was cut off, which the directory bears. An operator drained a node of the older, and no new name was granted until the heal.

**Cause** The planner kept a live majority when it dropped a spare member, but not when it dropped one that was draining or leaving.

**Fix** It drops no member that runs unless the rest keep a live majority. A region's offer now says which of its unwanted members still vote.

**Cost** Such a drain or leave waits for the heal.

**Test** `DirectoryPlannerTest#noDrainOrLeaveBesideFaultsCostsItsLiveMajority`.
