# Runs of updates

**The problem.** A hot copy's loop was full at 120,000 updates a second: 8.5 µs each, of which the actor took a sixth. Half went into decoding, admitting and answering each call.

## The options

| option | why not, or why |
| --- | --- |
| A path of its own, which takes a run's bytes from the frame to the journal | A prototype with no keys, retries or fencing took 0.8 µs. In Tern it would repeat every check of a single update: repeats, dates, order, bans, quotas, a closed copy. The TypeScript client gives each update a key, so sockets would gain nothing. Not built. |
| Unpack a run at the door unless all is well | Not built. A host that falls behind would get slower just then. |
| **The first attempt stands for the run at every gate, and each update is then served as before** | A run means what its calls would. A refusal of the first refuses the rest. |

A lone update leaves as a plain call. A run is cut after a millisecond, and the rest goes first in a later turn, so that slow updates cannot hold the loop. For that the clock is still read after each update.

## What it gave

Two regions of three nodes and one client, all on four cores of a busy machine. The state has 1 MiB, the updates 32 bytes, and one call in 75 is a read. The copy is in the region that lacks the sequencer.

| | loop's CPU for a call at 200,000 a second | at 300,000 | at 450,000 | answered a second, of 450,000 |
| --- | --- | --- | --- | --- |
| runs | 2.18 µs | 1.95 µs | 1.77 µs | 315,000 |
| and one reading of the clocks and the room for a run | 1.89 µs | 1.67 µs | 1.38 µs | 439,000 |

Each is one run of 5 to 7 s. At 450,000 the four cores were full, and answers were late. The loop was 60% busy.

Our first measurement, 4.2 µs, was of the wrong compiler: `tern up` gives nodes only C1 when they outnumber the cores.

With runs alone, the loop's time at 250,000 a second was 22% the update itself, 15% clock readings, 7% sending and 6% growing buffers. The second change was made for the clocks and the buffers.

That change first asked the throttle once for a run too. One update's earnings then let 250 in, and an old backlog no longer shrank. While the throttle is engaged, it is now asked for each.
