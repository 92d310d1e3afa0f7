# U1. An update that rejected by `orElseThrow` kept its change

**Showed** An update took gold, and then rejected through `orElseThrow`. All 50 purchases were rejected, and after a restart the actor had 950 of its 1,000 gold.

**Cause** The compiler "proved" that an update rejects only before it changes anything, and the runtime then skipped the undo.
The proof read source without types. It was also fooled by a call into another class, a subclass of a list, and a map in order of access.

**Fix** Every rejection is undone. The proof and `rejectsCleanly()` are gone, with their test. See [why](../clean-rejections.md), and [D4](D4-letters-of-one-run-and-state-of-another.md).

**Test** `RejectionBySupplierTest`, `StallStateTest` and `UnprovedPurityTest`, which failed before the fix. The first case, on a real node, now passes.

**Cost** A rejection costs one decoding of the state. If good updates came since the last checkpoint, they and it run once more, with an encoding and a second decoding.
That is microseconds for a lobby and milliseconds for a megabyte. Generated code changed, so actors and Java clients must be compiled again.

**Attacked** `RejectionProofTest` tested only the proof that is gone. On a real node, with every second update rejected, an actor kept the right count and made progress. With 100 entries in its map it ran at half its former rate.
With 40,000 it decided 280 calls a second where it had decided 32,000, and refused the rest. At a shared actor that breaks promise 2: [D22](D22-rejections-of-a-large-actor-are-late.md). See also [D20](D20-one-string-slowed-a-whole-view.md).

**Found by** The reviewers of `675720e5`.

**Test of what is left** `StoppedRunTest#undoingAnUpdateDoesNotDecodeAllOfALargeState` is marked as expected to fail. 100 rejections decode a state of 1 MiB 100 times.
