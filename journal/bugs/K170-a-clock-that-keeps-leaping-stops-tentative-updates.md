# K170. A clock that keeps leaping has tentative updates refused

**Showed** Seed 640001337 of `calls` broke `CutOffRegionServes`. The wall clock of a region's only host was stepped three times in 1.2 s, and a tentative update was refused until its deadline. No answer was wrong.

**Found by** a run of 20,000 seeds.

**Cause** Since [K16](K16-a-held-attempt-is-applied-again.md)'s fix a leap of over a minute counts as a suspension, and the host drains its sockets for half a second before it takes such an update. Each leap starts that again.

**Fix** Not tried. To ignore a leap during the drain would miss a real suspension just then, and could apply an update twice. So the host refuses.

**Test** `SuspendedNodeTest#andThoughItKeepsLeaping` is expected to fail. With one leap the update is served.
