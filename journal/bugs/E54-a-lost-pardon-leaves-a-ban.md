# E54. A pardon that is lost leaves sound code banned

**Open.**

**Showed** In the simulator, a node [condemned a run](T1-a-blocked-letter-ends-every-node.md), and was cut off for the five seconds in which it pardoned it. That method of that actor stayed banned.
Its calls are refused and its letters wait, until `tern quarantine release`. Nothing is lost. It takes a wait of 300 ms for a file or for a monitor that is not woven, and then a cut or a crash.

**Cause** Such a ban never lapses, and nobody makes sure that a pardon has arrived.

**Fix** Not tried. An early condemnation could lapse unless its node confirms it, which needs a new kind of ban in the store.

**Test** `PardonTest#theBanEndsThoughItsNodeIsCutOffJustAfterTheRun` is expected to fail.
