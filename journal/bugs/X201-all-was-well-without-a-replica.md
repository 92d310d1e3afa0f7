# X201. "All is well" was said of a group that lacked a replica

**Showed** Ten minutes after a node of three died, `tern status` and the console said "All is well". The upgrade guide then allowed the next node to be stopped, which took the region down.

**Cause** The only sign of the dead node was that the others remembered it as silent, which they do for ten minutes, so that a drained node is forgotten. Nothing counted a group's replicas.
A group of which no replica answered was not judged at all.

**Fix** Each replica reports its group's members. Every member on a leader's list must report a replica that has caught up and hears a leader, and every group of the region must have a leader.
The alert `TernReplicaMissing` counts likewise, since `TernNodeDown` ends when a dead node leaves the list of targets.

**Test** Three cases of `ClusterDiagnosisTest`, and `MissingReplicaIT`. The planted bug `X201-*` puts the fault back.
