# M171. Without its store, a region of two nodes refuses its copies once either has restarted

**Showed** Seed 640019170 of `calls` broke `CutOffRegionServes`. One of two nodes restarted while their store was away. The other refused all tentative calls for 7 s, until the store was back. No answer was wrong.

**Found by** a run of 20,000 seeds.

**Cause** Since [M10](M10-two-hosts-serve-one-copy.md)'s fix a host that has lost half of its region cannot tell whether it has been replaced. A node that has restarted cannot say what its earlier run had agreed to, and learns that only from the store.

**Fix** Not tried. A node would have to keep on its own disk the last assignment that it acknowledged, and that disk may be old. Run three nodes.

**Test** `RestartWithoutStoreTest#soDoesOneOfTwo` is expected to fail. With three nodes the call is served.
