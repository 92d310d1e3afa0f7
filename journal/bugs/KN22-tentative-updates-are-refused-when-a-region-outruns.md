# KN22. Tentative updates are refused when a region outruns the sequencer, or its waiting copies fill their memory, or a view passes 8 MiB, even one that would shrink it

**Partly fixed.** A view that is too large takes updates of up to 1 KiB, until they have added 1 MiB. So it can be shrunk, and ordinary play goes on.
A view that small updates have swollen gets no such reserve. With one, `./tern promises large` had a neighbour's update refused for want of memory in two runs of two.

**Found by** A reading of the project's own records.

**Showed** Tentative updates are refused when a region outruns the sequencer, or its waiting copies fill their memory, or a view passes 8 MiB, even one that would shrink it (promise 5).

**Takes** overload; a long cut. **Evidence** real.

**Left to try** None. The other refusals bound what a host holds, and are in [the limits](../../docs/limits.md#sizes). No flow control removes them.

**Test** `LongBacklogTest`, `CopyMemoryTest` (assert it).

**Test of the fix** `CopyMemoryTest#aCutOffRegionStillAcceptsASmallUpdateOfSuchAView`, and the case that follows it.
