# U5. The TypeScript client changed region by itself, and an update was applied twice

**Showed.** With a node of each of two regions, one broken socket took the client to the other region. Its call ended in
doubt, and the repeat that this advises was applied again. A receipt failed there too.

**Cause.** `Connection` took the next node at each drop, of whatever region.

**Fix.** It keeps to the name of the region that greeted it first, and passes over any other. Each call's own note of its
region is gone.

**Test.** The two tests "…with another region in reach" in `cluster.test.ts` are the cases that first showed it, and pass. "a
client keeps to the region that it reached first" in `scripted.test.ts` failed without the fix.

**Cost.** The client no longer fails over to another region, even if its own is down or has left. Its calls are then refused,
with the advice to make another client.

**Attacked.** The two cases in `cluster.test.ts` were run on the old client, and failed. By reading, a repeat in a region
that has joined again is safe, since the sequencer decides every key.

**Found by** The reviewers of `675720e5`.
