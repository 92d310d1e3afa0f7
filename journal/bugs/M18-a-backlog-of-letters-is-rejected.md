# M18. After a partition, sound updates are rejected because their letters come all at once

**Shows** A cut-off region's guild of 200 shares out its gold 150 times. After healing, 40 are rejected for good, for too many letters are waiting. With no cut,
all are confirmed.

**Cause** The sequencer orders a backlog faster than letters leave, and makes a rejection of the lack of room.

**Fix** Not tried yet. Put the batch back until the mailbag has shrunk, and reject only if it has not for some seconds.

**Test** `./tern bugs M18`.
