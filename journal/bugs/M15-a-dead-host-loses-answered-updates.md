# M15. A host's death lost answered updates, though its store was well

**Showed** A Java client made 20 updates in turn, and the host was killed. One that had been answered as tentative was then rejected as lost. P-10 is the same bug, over a WebSocket,
mostly at a host that had just been isolated. After the first fix, a burst of 20,000 updates and a crash still lost 3,587.

**Cause** `Receipts` waited for the journal only if the call's id was named. The first fix made all answers wait, but not at a host that had used half its room for open calls, since a burst was otherwise refused in part.

**Fix** Every tentative answer waits for the journal, in one group for each commit (`TentativeAnswers`), unless the store is slow or a second late. An answer that waits is kept without its call's key and arguments,
and is charged for its result. So a burst takes little room, and the exception for a crowded host is gone.

**Test** `ExceptionsAtCopiesTest#anUpdateThatWasAnsweredOutlivesItsHost` and `#anUpdateThatWasAnsweredInABurstOutlivesItsHost`. Both failed before, and pass. `./tern promises restarts` lost none of 11,410.

**Cost** A commit for each tentative answer, and for each view that shows an update whose answer waits. In the lobby, the median answer takes 7.3 ms, where it took 1.6.
A host on which about 100,000 answers wait, or 32 MiB of results, refuses further calls as overloaded. The first fix also brought [L61](L61-a-tentative-answer-waits-for-a-slow-disk.md).

**Attacked** By reading: an answer that is kept without its call still has the id, position and caller that its receipt and its key's note need, and is given back at the weight that it was charged. See also L61.

**Found by** The reviewers of `675720e5`.
