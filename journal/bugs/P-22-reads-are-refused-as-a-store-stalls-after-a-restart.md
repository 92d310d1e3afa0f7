# P-22. As a store stalled soon after a node's return, some tentative reads were refused

**Open.** Nothing is lost, and no answer is wrong. Promise 5 has such reads served.

**Found by** The check of the promises on `9409714e`: R5.b, in 4 of 995 calls. The cores were 76 and 83% busy.

**Showed** Two things, which may have two causes.

- In `store`, virginia's disks had been stalled for 2 s, with all links well. Its first tentative read of `Board/cold-221` was refused after 1.3 s: "this region has yet to get the actor's state from its sequencer, whose store is late".
  Oregon had made the actor's one update 6 s before, and its store was well. A `latest` read from virginia had been served 3 s before. A node of oregon had come back 7 s before.
- In `postgres`, the one database crashed 4 s after a node of virginia had come back. Virginia had served `Board/shared-11` a second earlier. It refused all three tentative reads of it until the database was back,
  two of them with "the region's store is not answering, and no other region within reach has this actor's state".

**Cause** Not traced. In both, shards may have been moving back to the node that had returned. In the second the copy would then have been in no memory, which is among [the exceptions](../../docs/promises.md#what-is-not-promised).
No exception plainly covers the first, which has the same reason as [P-21](P-21-a-first-read-is-refused-beside-a-flapping-link.md) and the signs of [P-18](P-18-a-cold-read-waits-twice-as-a-store-stalls.md).

**Left** Script both in the simulator: a store that stalls while shards are handed back.
