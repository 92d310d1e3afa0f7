# L8. Waking many large actors at once ends a node

**Shows** 800 stored actors of 2 MB each get a small query at the same moment, as after a failover. A node with 1 GiB of heap dies.

**Cause** Nothing bounds loads by bytes. `LoadQueue` counts only those of a takeover, whatever their size.

**Fix** Not tried yet. Pass every load through that queue, and let as many be under way as fit in 32 MiB.

**Test** `./tern bugs L8`.
