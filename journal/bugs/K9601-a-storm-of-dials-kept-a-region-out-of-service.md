# K9601. A storm of dials kept a region of 137 small machines out of service

**Mended, and not run again at that size.** Its loop was reproduced on one machine as [X10403](X10403-dials-keep-a-restarted-region-out-of-service.md). The region had no data yet, and no answer was wrong.

**Showed** In [a run on 500 machines](../thousand-machines.md#again-with-standbys-and-at-most-16-groups), frankfurt was founded, and within two minutes had been given guests of all four other regions.
The three members of its group 0 had one core each, and lost over a quarter of that to the hypervisor. Each had about 3,900 sockets in `CLOSE-WAIT` and over 2,000 in `SYN-RECV`. On the one that we looked at, Tern got a seventh of the core.
Its coordinator went through 80 epochs in five minutes, and the other regions' guests were deleted and founded again. Restarting one of the three did not help.

**Cause** Every node of the cluster seems to dial those three, though that was not traced. A dial that was not answered was made again every 400 ms, so a node that had fallen behind spent itself on connections that were already closed.

**Fix** [The gap between dials doubles](../handshakes.md#dials) while a peer's machine takes them and its process does not answer. That leaves about a sixth of the dials.

**Test** `DialBackoffTest`.

**Left** A machine whose queue of connections is full answers no dial at all. It looks cut off, and is still dialled every 400 ms, though those dials cost only its kernel.
Other regions could find a guest through any of its holder's nodes, and group 0 could be kept off slow machines. So still give the first three store nodes of a large region several cores.
