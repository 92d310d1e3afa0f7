# V901. An update confirmed just before its sequencer's store stalls does not reach an idle copy, which says that it is current

**Open.** No fix has been tried.

**Found by** A test of clients' recorded requests from outside. The cause is from reading.

**Class** wrong answer. Nothing is lost: in the load's record the update arrived once the store was back.

**Promise** promises.md, "While links are healthy, a confirmed update is visible in every region within 3 s (p99)" and "promise 4 does not wait for a disk". protocols.md, of idle copies: "News waits for that for at most 0.6 s". watching.md: `staleMs` "if the region's copy is out of touch or behind". Only each actor's last update or two are hit, so the p99 over a long run holds.

**Takes** one fault. An actor is updated more than once a round trip, its copy elsewhere is idle and unwatched, and the syncs of two of the three disks in the sequencer's region stall. All links are healthy.

**Expected** oregon shows what virginia confirmed 11 s ago, or at least gives `staleMs`.

**Got** `version 86 was confirmed 11.6 s ago; oregon answers {'status': 'confirmed', 'version': 85}`, with no `staleMs`.

**Cause** `core/sequencer/CopyReplicator.java` holds confirmed news back from an idle copy. `releaseNews` only asks for another save, and the push leaves after that save's commit, which does not come. The copy judges staleness by heartbeats alone (`core/copy/Subscription.java`).

**Test** `./tern bugs V901` is expected to fail.
