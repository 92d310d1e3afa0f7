# A lost update that is sent again

**The problem.** The starting design says that an update not journaled when its epoch ended is rejected, and that its id
stays rejected. The audit checked just that, and failed: a host answered an update as tentative and was replaced, the
key was repeated at its successor, and the update was confirmed behind one that was sent after it.

The successor cannot tell such a repeat from a first submission, since nothing of the first was stored. So a host
cannot both answer before journaling and keep a caller's own key rejected.

| option | what it costs |
| --- | --- |
| Journal every update before answering | Not built. No tentative service while the region's own store is down. |
| Journal updates with an idempotency key before answering, unless the store is stalled | Added after review. One local commit for each such update, which includes all those over HTTP. It leaves only a host that dies while the store is slow. |
| Reject the first receipt, and accept the repeat | Not built. One key would be both rejected and applied. |
| Accept the repeat at a later place, and let the first receipt follow it | What happens in the cases that remain. |

**This is a weaker promise than the starting design's,** and the audit's check was weakened with it: within a node's fault and 3 s
after, a resent or unacknowledged update may change its place. It is still applied once, and no confirmed order changes.

**Since then** the promise has been restored for a Java client and for a WebSocket: a repeat keeps its place, or is rejected for
good. See [submission order](submission-order.md). What is described above remains true only of separate HTTP requests, which have no order.
Their repeat is rejected too, [if a neighbour of the dead host remembers the key](bugs/K18-a-resent-update-changes-its-place.md).
