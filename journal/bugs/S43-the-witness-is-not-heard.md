# S43. A store that went back while its witness was not heard served, and an actor lived twice

**Showed** An actor moved east, and the west's store went back to before that while the east was out of reach, or over a second late. The west then confirmed updates of its old copy in two cases:

1. Most of its hosts ran on, but not the one that made the handover. A PostgreSQL primary that dies together with a host, in a partition, would do it.
2. It restarted, and was answered by a third region which had not yet been told of the handover.

**Cause** The only trace of the handover was in the region that was not heard.

**Fix** Whoever may speak for a store now [holds the mark of every handover](../witnesses.md).

- For case 1, up to five hosts of the region keep its marks in memory. An actor leaves only once they all hold the mark of its giving up, and a shard confirms only once most of them have answered it.
  The region counts as restarted if most of them are gone at once. A host that was paused may have missed a mark, so its word counts again only once it has heard [every node](S72-two-sleepers-vouched-for-each-other.md) still running.
- For case 2, a region that has restarted waits for every other region, and not for one. A majority would not do, unless moves stopped whenever a region is down.
- A region that leaves gives its heir the marks that it holds. Without that, case 2 came back after a leave.

**Test** `UnheardWitnessTest`. The two first cases pass as they were. They failed without the fix, and so did those of the leave, of the wait for the other hosts, and of the host that slept.
The `rollbacks` seeds now also put a store back under running hosts in a partition, and beside a region that has missed marks.

**Cost** **A region that restarts while any other is down or out of reach confirms nothing,** until that is back or declared lost, or it is given `tern vouch`. Before, one other region was enough.
Tentative calls are served, and a region that has just been founded waits for nobody. A handover and an opening each take one more round trip within the region. A handover waits for as long as one of the five
is a member and cannot be reached, and an opening up to a second if most cannot. The wire's `Trust` message has two more fields.
A case of `SecondLifeTest` now gives `tern vouch`, and one of `MissedAssignmentsTest` lets its host be heard 200 ms sooner, since marks show a dead node sooner.

**Attacked** Tests found two more forks: [S72](S72-two-sleepers-vouched-for-each-other.md) and [S71](S71-a-host-dropped-for-a-moment.md). Both are mended, as are [S110](S110-most-hosts-without-the-store.md) and [S111](S111-new-witnesses-vouched-for-the-old.md). The wait also began without any restart ([S73](S73-a-short-outage-counted-as-a-restart.md), mended).
[S74](S74-a-restart-waits-for-every-region.md) lists what begins it, and has the middle way that nobody has tried: a handover waits for W other regions, and a restart for all but W-1. A case of `EmptyDisksIT` failed on the wait, and now gives `tern vouch` too.
With its old timing, the case of `MissedAssignmentsTest` fails in two seeds of three, on its premise that a shard comes back, and on no promise. With the new, it catches its planted bug in all three.

**Found by** A reviewer who was trying to break a neighbouring fix.

**Since then** `tern vouch` [has been removed](../remedies.md).
