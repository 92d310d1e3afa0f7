# L7. Idle actors of just over 4 MiB take twice the memory that is counted

**Shows** Actors of 4.2 MB are written one after another. A node with 1 GiB of heap dies after 133, while it counts 468 MiB.

**Cause** The shelf gives each large actor an array of its own. G1 gives an array of 2 MiB or more whole regions of 4 MiB.

**Fix** Not tried yet. Count such an array as the next multiple of 4 MiB.

**Test** `./tern bugs L7`.
