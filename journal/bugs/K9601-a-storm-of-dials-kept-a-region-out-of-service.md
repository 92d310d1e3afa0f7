# K9601. A storm of dials kept a region of 137 small machines out of service

**Partly fixed.** Such regions now come into service, but the peak overloads them, and they did not come back from a power cut. Its loop was reproduced on one machine as [X10403](X10403-dials-keep-a-restarted-region-out-of-service.md). The region had no data yet, and no answer was wrong.

**Showed** In [a run on 500 machines](../thousand-machines.md#again-with-standbys-and-at-most-16-groups), frankfurt was founded, and within two minutes had been given guests of all four other regions.
The three members of its group 0 had one core each, and lost over a quarter of that to the hypervisor. Each had about 3,900 sockets in `CLOSE-WAIT` and over 2,000 in `SYN-RECV`. On the one that we looked at, Tern got a seventh of the core.
Its coordinator went through 80 epochs in five minutes, and the other regions' guests were deleted and founded again. Restarting one of the three did not help.

**Cause** Every node of the cluster seems to dial those three, though that was not traced. A dial that was not answered was made again every 400 ms, so a node that had fallen behind spent itself on connections that were already closed.

**Fix** [The gap between dials doubles](../handshakes.md#dials) while a peer's machine takes them and its process does not answer. That leaves about a sixth of the dials.

That was not enough [at that size](../limits-at-scale.md#five-hundred-machines). A machine whose queue of connections is full answers few dials, so it looked cut off. Each of some 250 nodes had up to five loops and guests, and each dialled it every 400 ms.
It dropped 4,000 dials a second and took 190, all of them long closed. Now a process's loops take turns at dialling another again, and one dial that was taken and not answered slows them all (`RedialTurns`).

**Cost** After a cut, a process's other loops connect one handshake later than its first. A cut that begins within 15 s of such an unanswered dial heals in up to 3 s.

**Test** `DialBackoffTest`, whose case of twelve peers fails without the turns, and `RedialTurnsTest`. What is left needs hundreds of machines, and has no marked case.

**Left** A node of the smallest region has 2,700 connections, and a first dial of each is not paced. After a power cut, seven machines of one core still had full queues after 150 s, and no region confirmed without them.
So give nodes several cores in a cluster of hundreds.
