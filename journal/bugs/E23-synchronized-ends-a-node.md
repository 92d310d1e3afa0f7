# E23. A wait to enter `synchronized` ends a node

**Shows** Blocking work holds a monitor for a minute, and an update tries to enter it. The node exits 10 s later, 179 of 1,028 other calls take over 2 s, and
that actor's method stays banned.

**Cause** Nothing can interrupt a wait for a monitor, so the watchdog can only give up.

**Fix** Not tried yet. Weave an interruptible lock around each monitor of the game's classes.

**Test** `./tern bugs E23`.
