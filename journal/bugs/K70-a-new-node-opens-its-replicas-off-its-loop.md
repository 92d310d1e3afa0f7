# K70. A new node opened its replicas off its loop, and never became ready

**Showed** `tern up` of a new cluster hung once on a busy machine, with no warning in any log. One founder of the directory had said that it was taking a replica of it, as only a node that lacks one does.

**Cause** The replicas opened in a dependent of the future that gives a blank disk its store. Any thread that has run another dependent may run those that are left, so a host's loop could open them, beside the store's own loop.
The log fits this: a message from another founder had the store's loop open the directory first, the second opening threw, and the future swallowed that. The exception itself was not seen.

**Fix** The agent calls the node directly, on its loop. An exception there is no longer swallowed.

**Test** `FoundingIT#aNodesReplicasOpenOnItsLoopWhoeverElseWaitsForItsIdentity` failed before, and passes. The hang did not come again in the seven starts that were tried before the fix.

**Cost** None.

**Attacked** By reading: a disk that has its store at the start does not take this path, and the one other dependent of that future moves to its own loop. Nothing was found. That this caused the hang is still only an inference.

**Found by** A developer, from a failed run of the tests.
