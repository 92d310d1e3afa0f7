# U903. Once a build drops an update, its tentative calls have no verdict

**Open.** No fix has been tried.

**Found by** A test of deploys from outside. The cause is from reading.

**Class** other promise (5); wrong answer (`invalid` for an applied update).

**Promise** the design, tentative updates are "confirmed or explicitly rejected ... never silently dropped"; docs/http.md, a receipt answers "on any node of the region ... for at least 15 minutes after the verdict"; docs/actors.md, a journaled update of a dropped method "is rejected".

**Takes** plain use: `@Dropped("donate()")`, as when an event ends, while receipts are open. By reading, going back to a build that lacks the method does the same.

**Expected** `confirmed` for the donation that was applied, and `rejected` for the one that was in the journal. **Got** for both, over HTTP and on a socket, `invalid`, "this node does not have the receipt's method; ask one that does". No node has it.

**Cause** `core/access/GuardedCaller.java` needs the method to answer a receipt, and so does the host (`core/host/HostDispatcher.java`). Neither asks `hasDropped`.

**Test** `./tern bugs U903` is expected to fail.
