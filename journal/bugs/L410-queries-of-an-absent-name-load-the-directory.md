# L410. Every query of an absent name is written to the directory's log

Found by reading. No answer was wrong.

**Showed** Each query of a plain name that had had no update added a peek to the log that all regions share for their claims.
So a much-read actor that nobody had updated, such as a set of default settings, could slow the creation of names everywhere.

**Fix** Queries that arrive while a peek is under way share the next (`SharedPeeks`). They must not share the present one, which may have been answered before they began.
The next leaves when the present one ends, or after 50 ms: from a distant region, two round trips in a row would take most of a call's time. Many different absent names still cost a peek each, as their claims would.

**Test** `StoredStatesTest.queriesOfOneAbsentNameShareTheirPeeks`: 1,000 queries in a second take at most 50 peeks.
