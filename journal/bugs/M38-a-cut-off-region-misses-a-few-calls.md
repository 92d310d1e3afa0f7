# M38. A cut-off region failed a few calls that it should have served

**Showed** `./tern audit --quick` missed `serves-during cut frankfurt`, with 99.1 to 99.5%.

**Cause** The audit takes a node's power during the cut. The failed calls were those that met its failover, after which the new owners' copies waited 0.9 s more for their sequencers.
A new owner pings hosts abroad that it had not pinged, and counted each as just heard, so a region that had been silent for seconds was within reach again. That was harmless until
the fix of [M14](M14-old-view-called-current.md) made a successor ask its sequencer before it answers. Copies that had never found their sequencer waited as well, as they always had, for their own region's search.

**Fix** A host that is newly pinged inherits its region's silence. And a shard that is cut off from all other regions tells its copy at once if it does not have the sequencer.

**Test** `FailoverInPartitionTest`, one case for each wait. Both fail without the fix. The quick audit then served all of 817 calls, in one run.

**Cost** In a region that is cut off from all others, the first read of a new actor says that it is stale, even if the directory's majority is there.

**Attacked** Its change to `Subscription` was read, which found nothing.

**Found by** A developer, from a failed run of the tests.
