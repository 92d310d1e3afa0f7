# E905. A change of 100 bytes in a large actor counted as over 1 MiB in a trade

**Fixed.**

**Found by** a test of a studio's own code from outside.

**Showed** An auction house of 40,000 listings moved one from a map to a list. The trade was rejected at every try.

**Cause** A part is measured by its delta. After a removal among records of one size, `Delta` went on matching their headers one record out of step, and so held every later record.

**Fix** Before a part is rejected, `DeltaSearch` looks again, for the matches that reach furthest. Saves and pushes keep the quick search, since they can fall back on the whole state.

**Test** `DeltaSearchTest`.
