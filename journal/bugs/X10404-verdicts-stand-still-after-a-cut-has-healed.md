# X10404. Verdicts stand still after a cut has healed

**Partly fixed.** It is open where most of the log stays alive.

**Found by** a test of the system at its limits, from outside. It is [KN21](KN21-with-750000-updates-a-second-22-million-queued.md) at a small scale, with no slow disk.

**Showed** Five regions updated one lobby, with 2 KB in each update and result. In calm its home filled three quarters of the link to its standby.
After a cut of 30 s, the far regions got no verdict for 15 and 25 s, in two runs of two. With no standbys, verdicts came at once.
Nothing was lost. The backlog went on growing only if the link was full even in calm.

**Cause** `StandbyGate` held all output until a holder had the whole log of the cut, and dropped what had waited for 6 s. That took the cut's length, times the log's rate, over the link's spare rate.
It takes a build with a `@Survives` method. Without one, the home gives its standby up after so long a cut.

**Fix** has three parts. No safe design can beat the live bytes over the link's rate.

- The standby is sent [one pruned run](../pruned-runs.md), made during the cut.
- A flow keeps its place. A `LinkFlow` holds no bytes at the gate, so its waits now last for as long as anybody wakes it, and lie a sixteenth of their age apart (`FarBehindTest`).
- No fill begins as a cut heals. Two holders whose links came back 0.7 s after a third region's passed for gone. For 30 s after a cut they now get 5 s, and a holder that advances is not silent, whatever its pings do (`SuccessionTest#norIfTheirLinksAreTheLastToHeal`). That the fills 3 s after the heal in both runs came so is inferred.

| case | log of the cut | alive | least wait | before | now, in one run |
| --- | --- | --- | --- | --- | --- |
| five regions, 15 MB/s, results of 2 KB | about 280 MB | about 95 MB | 6 s | 15 and 25 s | 10 s, in windows of 5 s |
| the same with no results | about 90 MB | not counted | | not run | under 5 s |
| `./tern bugs X10404`: 0.75 MB/s, keyed calls with results of 20 KB | 19.0 MB | 12.8 MB | 17 s | 102 s | 26 s, in two runs |

**Left** A log that pruning would not halve is sent whole, since a run is written twice at the standby. So is that of two hot groups, and all that goes to a spare. The wait can thus be twice the least, or more with two hot groups.
In the last case two rows of 20 KB stay alive for each call. With one, the least wait would be under the script's 10 s.

**Test** `HotActorAfterCutTest` caps the rate of shipping in virtual time. Its hot actor's bytes are dead, and it failed in eight seeds of ten before the fix. `RunInPiecesTest` and `StandbyRowsTest` show that half a run never counts.
`./tern bugs X10404` is still expected to fail.
