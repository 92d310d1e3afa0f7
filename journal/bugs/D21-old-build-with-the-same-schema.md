# D21. An old build serves on if the release that moved its value changed no schema

Open. It is what is left of [U4](U4-old-disk-and-old-jar.md).

**Showed** An actor has both `gold` and `coins`. One release changes only code, and moves the gold to the coins. The next drops `gold`.
A node that missed both comes back on its old jar, and turns ready. What it then confirms into `gold` is never read again.

**Cause** The cluster records schemas, and not code. That node's schema is the one just before the latest, which must serve on, or no drop could be rolled out node by node.

**Fix** Not tried. The topology could record each build's code beside its schema, so that "just before the latest" means the very build.
A release that changes only code would then need the directory. Or a drop could take two releases, of which the first marks the field as no longer written.

**Test** `LongAbsentBuildTest#norOneWhoseValueHasMovedToAFieldThatItHas` is expected to fail. It shows that the node serves; the loss follows as in U4.
