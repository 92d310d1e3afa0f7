# S43. A store that goes back while its witness is not heard serves, and an actor can live twice

**Showed** An actor moves east, and the west's store goes back to before that while the east is out of reach, or over a second late. The west then confirms updates of its old copy in two cases:

1. Most of its hosts run on, but not the one that made the handover. A PostgreSQL primary that dies together with a host, in a partition, would do it.
2. It restarts, and is answered by a third region which had not yet been told of the handover.

The west stops once it hears the east, and what it confirmed meanwhile is lost.

**Cause** The only trace of the handover is in the region that is not heard, and a shard [does not wait for every region](../witnesses.md).

**Fix** In part: [S40](S40-an-epoch-granted-again.md) closed it for a host that runs on, and [S41](S41-one-answer-vouched-for-every-shard.md) for a restart beside one other region. **Both cases above are open.**

- Waiting for every region at each opening was tried. It mends both, and makes one crash in a partition stop that host's actors until it heals, against promise 5: `aFailoverInAPartitionNeedsNoWitness…` fails.
- A majority of regions does not help. The store's own copy is what is in doubt, so among the two others either each handover or each restart must reach both.
  The first stops moves between two regions while a third is down. The second, which mends case 2, has a region that restarts wait for an operator whenever any other is down.
- **Left to try,** for case 1: a handover leaves only once most of its own region's hosts hold its mark in memory, and an opening asks most of them. That needs no other region, and costs two local round trips.

**Test** The two marked cases of `UnheardWitnessTest`.
