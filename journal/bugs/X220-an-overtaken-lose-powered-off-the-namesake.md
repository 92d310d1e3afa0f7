# X220. A `tern lose` that another had overtaken powered off the region's namesake

**Showed** Two operators ran `tern lose` for one region, and one's fence was slow. The other's ended, and a new region of the name joined and was given the actors.
The first command then went on to its second power-off, and stopped the new region. Nothing was lost.

**Cause** A fence knows a region only by its name, and the command did not look at the topology again.

**Fix** Before each power-off the command reads the topology, and skips it if the region has been lost or has left meanwhile.

**Test** `FencingTest#aCommandThatAnotherHasOvertakenDoesNotPowerOffTheNamesake` failed before. The planted bug `X220-namesake-powered-off` puts it back.

**Remains** A program that is already running can still find the namesake's machines. They then start again like any others.
