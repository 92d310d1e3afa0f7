# T1. One letter that waited for a monitor ended every node, and again after a restart

**Showed** With `host.run_limit_ms = 3000`, one such letter ended all three nodes, and again when they were started. With the default of 400 it ended two, in one
run of three on very busy cores.

**Cause** The quarantine was told only some ticks after the run's limit, but a shard moves by the clock. So the heir ran the letter before its ban was stored.

**Fix** The game's own monitors [can now be stopped at](E23-synchronized-ends-a-node.md). For a monitor or a native call that no stop can reach, `StuckRunAlarm` tells the quarantine after 300 ms by the clock, whatever the limit.
It takes that back if the run ends unstopped, or after less than 800 ms of such waiting. A node that exits leaves the actor and method in `stuck-runs` in its data folder, and bans them as it starts.

**Test** `MonitorWaitTest#elsewhereItIsBannedBeforeItsShardsMoveWhateverItsLimit` and `#itIsPardoned*` fail without the fix. `StuckRunsTest` covers the note. On real processes, with a limit of 3000, one node ran the letter and exited. A region of one node exited once, and after its restart did not run the letter. No real node was tried with a pardon.

**Left** If the machine stalls before it has told, the heir begins the letter too. `StuckLetterTest#notEvenIfTheFirstMachineStallsBeforeItCanTell` shows that, and is expected to fail.
No wait at the heir mends it: to the heir, that owner is just like one that was killed, whose letters must be run, and a stall can outlast any wait. Only a run that costs no node would, which is [E23](E23-synchronized-ends-a-node.md).

**Cost** A wait of over 300 ms that then ends has that method of that actor banned for a moment. It is still a race, which a machine that stalls for 300 ms more can lose. Native code that computes is still told only 400 ms after its stop.

**Attacked** Pardons were tried under pauses and cuts in the simulator, which found [E53](E53-pardons-and-bans-cross.md) and [E54](E54-a-lost-pardon-leaves-a-ban.md). By reading, a pause of the process counts for at most 50 ms of the 300.

**Found by** The reviewers of `675720e5`.
