# K9601. A storm of dials kept a region of 137 small machines out of service

**Open.** It was seen once, and not reproduced. The region had no data yet, and no answer was wrong.

**Showed** In [a run on 500 machines](../thousand-machines.md#again-with-standbys-and-at-most-16-groups), frankfurt was founded, and within two minutes had been given guests of all four other regions.
The three members of its group 0 had one core each, and lost over a quarter of that to the hypervisor. Each had about 3,900 sockets in `CLOSE-WAIT` and over 2,000 in `SYN-RECV`. On the one that we looked at, Tern got a seventh of the core.
Its coordinator went through 80 epochs in five minutes, and the other regions' guests were deleted and founded again. Restarting one of the three did not help.

**Cause** Not traced. Every node of the cluster seems to dial those three. A dial that is not answered in time is given up and made again, so a node that has fallen behind spends itself on connections that are already closed.

**Left to try** Back off the dials to a node that is silent. Have other regions find a guest through any of its holder's nodes. Spread guests over holders, and keep group 0 off slow machines.

**Until then** Give the first three store nodes of a large region several cores.
