# S162. A host confirmed a commit that its witnesses had contradicted

**Showed** A host was paused just as the database took its commit. A standby that lacked the commit was promoted, and a successor confirmed another update of that actor. The host woke, and confirmed its own, with the same version. Only then did the region stop.

**Found by** A developer, while mending [S131](S131-witnesses-that-share-no-node.md), in the simulator.

**Cause** A shard that heard of a mark which it lacked stopped waiting for its witnesses, so that a fence check could pass through its lane. That let out the answers which had waited too.

**Fix** They go on waiting. The fence is checked beside the lane, and the shard ends whatever the check says.
A witness also keeps the mark of another run until the sender shows that it has seen it. So an answer that is lost on its way does not take the evidence with it.

**Test** `WitnessSetTest.aHostThatWakesDoesNotConfirmTheCommitThatItsSuccessorLacks` failed before. `CommitMarkMessageTest` has the witness's rule.

**Cost** A host that is replaced between a commit and its witnesses' answers leaves that call to be retried.

**Attacked** Only by reading, which found no way for an answer to leave a shard that is contradicted or closed. No pause was aimed between a commit and its witnesses' answers on real processes.
