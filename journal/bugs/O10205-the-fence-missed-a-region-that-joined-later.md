# O10205. The fence missed a region that had joined after the backup

**Showed** `tern restore --fence-old-cluster` powered off the one region that the backup knew, and exited with 0. A later region ran on, and both clusters confirmed updates of one actor.

**Cause** The regions came from the topology of the highest-ranked backup.

**Fix** `FormerCluster` first runs the fence with the cluster's name alone. If that fails, the restore changes nothing, and names the regions that it knows. Then it runs the fence for each of those, from the latest topology of any source. `deploy/fence/ec2.sh` has the new case, and asks the account for its places.

**Cost** A fence needs the new case. One that is given no region, does nothing and exits with 0 breaks its contract, and Tern cannot tell. It still stops the regions that are known.

**Test** `RestoreAccountTest` and `CommandFenceTest`. The example has run only against a stand-in for `aws`.

**Found by** A test of the operator's tools from outside, on real processes.
