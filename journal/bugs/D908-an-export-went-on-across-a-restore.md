# D908. An export went on across a restore

**Fixed.**

**Found by** a test of exports and restores from outside.

**Showed** It exited with 0, with 302 lines that the restore had taken back and 298 that were older than its start.

**Cause** A scan's cursor did not say in which history it had begun.

**Fix** Each page and each cursor has the `Lineage` that the change feed uses. A scan is invalid once a restore or a promotion has come between, or in another cluster. That covers `tern export`, `tern migrate`, HTTP and the Java client.
It cannot begin again by itself, since its reader already has the earlier lines.

It costs some 10 bytes in a cursor, and an export that must be repeated even if that restore took none of its lines back.

**Test** `SafeguardsTest#aScanDoesNotGoOnAcrossARestore`.
