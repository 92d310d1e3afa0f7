# N1. A restore of one region left a board's ranks wrong, and a friendship with one side

**Showed** In the simulator. After a restore had taken back a `SeasonBoard`'s partitions, a player was 40th of 20 until the board's next check, which may be 30 days off. A player whose friend's list had gone back saw him as a friend for good.

**Cause** The actors of a part tell each other differences, and nothing told them of a restore.

**Fix** A context gives the parts the era of the latest restore (`RestoreEra`). A tally answers only if its count began in that era, so ranks take the slow, exact way until the collector's next turn has begun a recount. A `FriendList` asks all whom it has added how they stand, at its player's first login after a restore.

The cluster's floor of versions would have needed no new interface. But a promotion raises it too and tears no board, and a copy is not told it.

**An index** has no fix. What a restore takes from it is a confirmed update that no copy holds, as for any actor. It does not know its sources, so it cannot ask them.

**Cost** After a restore, each rank of an idle board asks 256 actors until its next check or `recount`. Each board is counted once more, and each player sends a letter to each friend.

**Test** `RestoredPartsTest`.

**Found by** Reading the design of the parts.
