# E36. A banned player can go on causing stops through new letters

**Showed** A ban names the method that was stopped, so its player can still call another that sends it a letter. Each such letter is run and stopped, up to ten a second on each loop, without end.
By reading, that also keeps the method's [limit cut](../runaway-code.md#bursts) to 10 ms nearly all the time. An honest run is then stopped and rejected if it takes longer, and over twice as long as any of the last ten seconds.

**Cause** [E12](E12-a-ban-throws-away-accepted-work.md)'s fix. Before it his fourth letter was thrown away, with the sound ones. That was worse, so the fix stays.

**Fix** None was tried. His new calls could be declined once he keeps causing stops under a ban, and the short limit could hold only for banned callers.

**Test** `QuarantineTest#aBannedPlayerCannotGoOnCausingStopsThroughNewLetters` is expected to fail.

**Cost** Nothing was changed.
