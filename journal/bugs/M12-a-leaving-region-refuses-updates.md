# M12. A leaving region refused every multi-instance update

**Showed** During a leave of 15 s, 5,836 of 5,900 such updates were refused. If the region was cut off meanwhile, it refused for the whole partition (promise 5).
P-9 is the same bug.

**Cause** `Departure` sealed all shards before any actor had moved, and a journal refused in a sealed shard.

**Fix** A shard closes its copies last: when its host has no actor left to move, and neither the heir nor a sequencer that it needs is out of reach. It opens them again if one is.
They are closed for good only once the journals are empty and the heir has answered. A flag in the store tells the next owner whether that has happened.

**Test** `ExceptionsAtCopiesTest#aLeavingRegionThatIsCutOffStillTakesTentativeUpdates`. It failed before, and passes.

**Cost** Updates are still refused from a host's closing until the region has left, and after that. A partition that begins in that time finds them closed. We did not forward such calls to the heir,
whose receipts and order the caller's region would know nothing of. A leave ends a little later. A shard that an earlier release sealed stays closed.
