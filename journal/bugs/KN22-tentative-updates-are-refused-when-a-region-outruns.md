# KN22. Tentative updates are refused when a region outruns the sequencer, or its waiting copies fill their memory, or a view passes 8 MiB, even one that would shrink it

**Open.**

**Found by** A reading of the project's own records.

**Showed** Tentative updates are refused when a region outruns the sequencer, or its waiting copies fill their memory, or a view passes 8 MiB, even one that would shrink it (promise 5).

**Takes** overload; a long cut. **Evidence** real.

**Left to try** None named.

**Test** `LongBacklogTest`, `CopyMemoryTest` (assert it).

**Test of what is left** `CopyMemoryTest#aCutOffRegionStillAcceptsASmallUpdateOfSuchAView` is expected to fail. It shows the view that is too large.
