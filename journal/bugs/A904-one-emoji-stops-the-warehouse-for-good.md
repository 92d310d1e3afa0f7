# A904. Half of an emoji stopped the documented warehouse for good

**Fixed.**

**Found by** A test of what Tern is connected to from outside.

**Showed** A `char` field held the first half of an emoji. `feed.sh` exited at each start, and the warehouse kept old values of every actor.

**Cause** JSON has such a `char` as a lone surrogate, which `jsonb` refuses. The script mended only U+0000.

**Fix** The script writes each of them as U+FFFD and its four hex digits. To change the node's JSON was rejected: it is exact, and other consumers can read it.

**Test** `WarehouseIT.halfOfAnEmojiDoesNotStopIt`.
