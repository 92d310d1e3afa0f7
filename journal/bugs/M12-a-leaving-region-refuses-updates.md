# M12. A leaving region refused every multi-instance update

Fixed in part. In the last seconds of a leave, updates wait for their verdicts, and some are still refused.

**Showed** During a leave of 15 s, 5,836 of 5,900 such updates were refused. If the region was cut off meanwhile, it refused for the whole partition (promise 5).
P-9 is the same bug.

**Cause** `ShardEvacuation` sealed all shards before any actor had moved, and a journal refused in a sealed shard.

**Fix** A shard closes its copies last: when its host has no actor left to move, and neither the heir nor a sequencer that it needs is out of reach. It opens them again if one is.
They are closed for good only once the journals are empty and the heir has answered. A flag in the store tells the next owner whether that has happened.

A closed copy refused until the region had left, which took some 3 s. It now journals an update as ever, but issues no receipt, and answers with the verdict. So the leave need not wait for such updates,
and the heir need not know of them. One that has no verdict when the region goes is in doubt, and its key tells in any region.

**Weighed** By reading, and not built: to issue receipts until the end. Each would have to reach the heir before the region may go, so a steady caller would keep it from leaving.
`ExceptionsAtCopiesTest#aLeavingRegionWhoseShardsHaveLatelyMovedRefusesNoUpdate` shows the second of the refusals below, and is expected to fail.

**Test** `ExceptionsAtCopiesTest#aLeavingRegionThatIsCutOffStillTakesTentativeUpdates`. It failed before, and passes. `LastUpdatesTest` holds the rest.
The `regions` scenario of the check had broken R37 in every run, and then held it in 444 calls.

**Left** Those answers take a round trip to the sequencer, so `ExceptionsAtCopiesTest#aLeavingRegionTakesTentativeUpdatesUntilItHasLeft` is still expected to fail. A closed copy refuses in four cases.

- Its sequencer is out of reach, in a partition that began after the closing. No design avoids that: a region that has said that it holds nothing more, and then hears nothing, may have left already, and could never deliver an update.
- The update is a numbered one, of a Java client or a socket, and is a retry, or the shard has moved in the last 20 minutes. It might be of an update that was answered and lost, whose receipt the heir would call lost.
- It cannot be loaded, for the store is away.
- The update is one of a task that has a key ([U72](U72-a-closed-copy-took-a-tasks-update.md)).

**Cost** A leave ends a little later. A shard that an earlier release sealed stays closed.

**Attacked** By reading only, which found nothing. The changed case of `KeyAppliedTwiceTest` no longer had a key that only the heir takes, so that is a case again.
The withheld answers let a bequeathed verdict move ([M84](M84-last-updates-move-a-bequeathed-verdict.md), mended). Reading found no update applied twice, at the heir or by a late batch.
`LastUpdatesTest` fails if a closed copy refuses, and if it issues receipts.

**Found by** The reviewers of `675720e5`.
