# X10404. Verdicts stand still after a cut has healed

**Open.**

**Found by** a test of the system at its limits, from outside. It is [KN21](KN21-with-750000-updates-a-second-22-million-queued.md) at a small scale, with no slow disk.

**Showed** Five regions updated one lobby, with 2 KB in each update and result. In calm its home filled three quarters of the link to its standby.
After a cut of 30 s, the far regions got no verdict for 15 and 25 s, in two runs of two. With no standbys, verdicts came at once.
Nothing was lost. The backlog went on growing only if the link was full even in calm.

**Cause** `StandbyGate.send` holds all output until a holder has the whole log of the cut. That takes the cut's length, times the log's rate, over the link's spare rate.
Results are kept, so `CatchUpReader` can prune little. It takes a build with a `@Survives` method. Without one, the home gave its standby up at the heal.

**Left to try** No fix was tried. While the gate is shut, the home could slow its own updates of the hot actor, so that the log grows less.
In both runs a fill began 3 s after the heal, though none should for 30 s. That was not traced: see `stranded` in `StandbyKeeper.keepReady`.

**Test** `./tern bugs X10404` is expected to fail. It has three regions and thin links. A verdict took 102 s after the heal, and 0.7 s with no standbys. The simulator does not bound the rate of shipping, so no case in virtual time shows it.
