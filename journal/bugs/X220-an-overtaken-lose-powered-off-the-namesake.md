# X220. A `tern lose` that another had overtaken powered off the region's namesake

**Partly fixed.**

**Showed** Two operators ran `tern lose` for one region, and one's fence was slow. The other's ended, and a new region of the name joined and was given the actors.
The first command then went on to its second power-off, and stopped the new region. Nothing was lost.

**Cause** A fence knows a region only by its name, and the command did not look at the topology again.

**Fix** Before each power-off the command reads the topology, and skips it if the region has been lost or has left meanwhile. It also reads it twice a second while the fence runs, and then kills the program.
`tern promote` does the same.

**Test** `FencingTest#aCommandThatAnotherHasOvertakenDoesNotPowerOffTheNamesake` failed before. The planted bug `X220-namesake-powered-off` puts it back.
`FencingTest#aFenceThatStillRunsWhenItsCommandIsOvertakenIsEnded` and `CommandFenceTest#aProgramThatIsNoLongerWantedIsEnded` have the program that runs.

**Remains** An order that the program has already sent by name, or a program whose command can no longer reach the cluster, can still find the namesake's machines. They then start again like any others, and nothing is lost.
Tern cannot call such an order back. Keeping the namesake out until every fence has ended would keep it out for ever after a command that died.
`FencingTest#anOrderThatTheEndedFenceHadAlreadySentSparesTheNamesake` is expected to fail.
