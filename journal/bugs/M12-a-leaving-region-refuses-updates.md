# M12. A leaving region refused every multi-instance update

Fixed in part. The last seconds of a leave still refuse.

**Showed** During a leave of 15 s, 5,836 of 5,900 such updates were refused. If the region was cut off meanwhile, it refused for the whole partition (promise 5).
P-9 is the same bug.

**Cause** `Departure` sealed all shards before any actor had moved, and a journal refused in a sealed shard.

**Fix** A shard closes its copies last: when its host has no actor left to move, and neither the heir nor a sequencer that it needs is out of reach. It opens them again if one is.
They are closed for good only once the journals are empty and the heir has answered. A flag in the store tells the next owner whether that has happened.

**Test** `ExceptionsAtCopiesTest#aLeavingRegionThatIsCutOffStillTakesTentativeUpdates`. It failed before, and passes.

**Left** Updates are refused from a host's closing until the region has left, and a partition that begins in that time finds the copies closed. The `regions` scenario of the check,
whose leave is short, still broke R37, in 117 of 505 calls where it had been 209 of 344. `#aLeavingRegionTakesTentativeUpdatesUntilItHasLeft` is expected to fail.
Such calls would have to be forwarded to the heir's copy, with their receipts and their order. We did not try that.

**Cost** A leave ends a little later. A shard that an earlier release sealed stays closed.

**Attacked** By reading only, which found nothing. The changed case of `KeyAppliedTwiceTest` no longer had a key that only the heir takes, so that is a case again.
