# X4. Large updates stalled a region and ended its nodes

Mended for players, and **still open for a `service`** and for the clients of an open cluster.

**Showed.** A player sent three nodes updates of 1 MB, which were journaled and replicated before they were rejected. Others were refused, and nodes ended on `OutOfMemoryError`.

**Cause.** [X3](X3-past-the-rate-limit.md) let the bytes in. Behind it, the bounds on a node's writes add up to more than a heap of 512 MiB holds. The largest part is Raft's
`AppendEntries` in flight, whose window counts messages, though one entry may have megabytes.

**Fix.** X3 holds a player to his 240 KiB a second. Bounding that window by bytes has not been tried.

**Test.** Those of X3. The first case, rerun: 18 of his updates are accepted, and 400 of 400 others are confirmed, the worst after 22 ms.
For what is left, `tests/bugs/X4-flood-of-large-updates-ends-a-node.mjs` sends the same as a service. With 5 GB it ended two nodes in one of two runs, and with 2.5 GB none in one.

**Cost.** None beyond X3's.

**Attacked.** The script now sends to four guilds on each node, until one node ends. One did in each of three runs, after 1.4, 1.9 and 4.3 GB. No fix was tried.
