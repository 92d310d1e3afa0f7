# M15. A host's death loses answered updates, though its store is well

**Shows** A Java client makes 20 updates in turn, and the host is killed. One that was answered as tentative is then rejected as lost. Promise 5 allows that,
but it need not happen. P-10 is the same bug, over a WebSocket.

**Cause** `Receipts` waits for the journal only if the call's id is named: it has a key, or came over HTTP.

**Fix** Not tried yet. Have every answer wait for the journal unless the store is slow. That adds a commit to each tentative answer.

**Test** `ExceptionsAtCopiesTest#anUpdateThatWasAnsweredOutlivesItsHost` is expected to fail.
