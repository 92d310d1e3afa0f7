# S123. A loss was accepted while the only other region was leaving

Fixed, by deleting the command. All but the last paragraph tells of the time before that.

**Showed** Actors moved to oregon, two of virginia's disks were lost, and oregon began to leave. `tern accept-loss` was granted. While oregon was paused, virginia confirmed a second history for 18 of 24 actors.

**Found by** A tester, by reading, and another on real processes.

**Cause** The command is refused in a cluster of several regions, but it counted them by the directory's members. A region loses its member as soon as it begins to leave.
A first fix also asked the node's topology. But a node that has restarted knows none while its groups wait.

**Fix** Each store node keeps the file `store/regions`, with every region that it has heard to join or to go. It hears that from its own replica of the directory, as that applies a topology, and from its routes.
The file only grows, so an older topology cannot take a region out. Neighbours tell each other what they have noted. The command is refused if any of them knows of another region that has not gone.
It waits if none of them has such a file.

**Test** `EmptyDisksIT.norWhileThatRegionIsLeavingAndHasNoReplicaOfTheDirectory` and `evenIfEveryNodeHasRestartedSince`, and `KnownRegionsTest` in the simulator.

Before this fix, the second case passed now and then though the loss had been accepted. The command repeats its request until the node serves. If the directory came back first and told the node of oregon, a later request was refused.
Now the first is refused, from a note that was written when oregon joined.

**Left** A disk that was out of use from before the other region joined is byte for byte that of a cluster of one region, in which the command must be granted.
If all the others are lost and that region is out of reach, nothing can tell. `KnownRegionsTest#norIfTheOnlyDiskLeftWasDownWhileThatRegionJoined` is expected to fail.

**Cost** Disk format 5 has one more file, and wire format 5 has its content in a node's answer to its neighbours.
If no disk that is left has a sound one, as when none has yet served under this release, the loss cannot be accepted. Save the disks with `tern backup --stopped`, and restore that into a new cluster.

**Attacked** On real processes, a region joined, took actors and left, and then two of three disks were emptied and all nodes restarted. The loss was accepted, as it must be, and the actors had their updates. The refusal beside a leaver was checked only by reading, which found nothing new.

**Closed** There is only [one way back](../one-way-back.md), a restore. A disk from before the other region joined can be restored only into a new cluster of another name, which that region cannot join or be taken for. The file `store/regions` is no longer written or read, and `KnownRegionsTest` went with it. `EmptyDisksIT.anEmptyMajorityWaitsAndTheThirdDiskIsRestoredIntoANewCluster` shows that the command is refused and names what replaces it.
