# W102. Once a query had become an update, an old page repeated it

**Showed** An upgrade made the query `open` an update. An old page called it, and its socket broke once: the update was applied twice. If the socket stayed down, the page was told `Refused` of an applied update.

**Found by** A tester, on real processes.

**Cause** The TypeScript client sends a query with no key, and repeats it freely. Nothing told the node that a query was meant. [U14](U14-query-became-an-update.md) had mended that only for Java.

**Fix** The client gives `minVersion` with every query, 0 if it has seen none. A node already refuses that of anything but a query.

**Test** "a new socket is told the version that the last one showed", in `scripted.test.ts`, now requires the 0. The tester's script now passes.

**Cost** An old page cannot call that method until it is built again. Pages must take this release's client before a query becomes an update, and a caller with a client of its own must give `minVersion` too.

**Attacked on real processes** The first case passes. Old clients at three nodes then made about 2,300 calls during an upgrade in which their query became an update, a multi-instance update or a task.
Each was answered as a query, refused or invalid, and none was applied. A watch of each ended as invalid. One region only.

**Checked** By reading. The test asks for exactly 0 where it asked for no `minVersion`, and its other expectations are unchanged. The old one required the very frame that caused the bug.
