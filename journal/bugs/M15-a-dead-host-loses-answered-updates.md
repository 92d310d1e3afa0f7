# M15. A host's death lost answered updates, though its store was well

Fixed in part. A crowded host still answers updates without a key before they are journaled.

**Showed** A Java client made 20 updates in turn, and the host was killed. One that had been answered as tentative was then rejected as lost. P-10 is the same bug, over a WebSocket,
mostly at a host that had just been isolated.

**Cause** `Receipts` waited for the journal only if the call's id was named.

**Fix** Every tentative answer waits for the journal, in one group for each commit (`TentativeAnswers`), unless the store is slow or a second late.

**Test** `ExceptionsAtCopiesTest#anUpdateThatWasAnsweredOutlivesItsHost`. It failed before, and passes.

**Cost** A commit for each tentative answer, and for each view that shows an update whose answer waits. We did not measure that under load. As a store stalls, such answers take up to a second.
Waiting calls take room, and a burst of 10,000 was partly refused. So once half of that room is used, an update without a key is answered at once, and can be lost as before.

**Left** `ExceptionsAtCopiesTest#anUpdateThatWasAnsweredInABurstOutlivesItsHost` is expected to fail. A waiting answer could be kept without its call, in far less room. We did not try that.

**Attacked** A burst of 20,000 updates and a crash lost 3,587 that had been answered, with the store well. So this is fixed in part.
With 20 updates a second and commits that suddenly took 150, 400 or 900 ms, 22, 32 and 62 answers took over 100 ms, the worst 1 s, before the store counted as slow. With commits of 80 ms, every answer waits for one.
