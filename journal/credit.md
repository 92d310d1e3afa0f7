# Credit, receipt and the throttle

Credit has since been replaced by [the room that a link is told](link-flow.md). The throttle stays.

A sequencer granted each region 30 MiB, whatever it could hold. With 57 MiB of room, one dropped batch had the next two million updates dropped too, since each left a gap.
And a copy knew of its batches only by their verdicts, so while the sequencer's store was slow it sent all of them again every few seconds.

## What was chosen

- **`Received` says how far the sequencer's memory reaches.** It passes no commit gate and promises nothing. If no verdict follows, the copy starts again from its oldest batch,
  but with only 512 KiB, and the answer to that lets it skip ahead. A batch that leaves a gap is answered at once.
- **Credit is room that has been set aside,** for 1.5 s. A quiet actor gets none and sends no such message: its first 512 KiB need no credit.
- **A region may hold four times the room that stays free.** This is the dynamic threshold of shared switch buffers. One region gets 80%, and four get 23% each, with no count of who is busy, even across actors.
- **An old backlog accepts four updates for five verdicts,** where it took one for two. A backlog that shrinks by a quarter of what is offered is thus left alone.

| option | why not |
| --- | --- |
| Equal shares of the room, with none set aside | Two hot actors on a loop would each promise all of it. Not built. |
| Credit in each push, as before | A push waits for a commit, so its credit is seconds old just when that matters. |
| One accepted for each verdict | A backlog would stop growing, and never drain. Not built. |

`CreditTest` sends a backlog of 60 MB to a host with 64 MiB of memory, and 40 MB past a store that takes 2 s. Under 7% and under 10% more than that is sent.
What this gains alone on real processes was not measured. [The drain's figures](results-ahead.md) include it.

## What failed

With these changes alone, `LongBacklogTest#aPartitionsBacklogDrainsWhileTheCallsGoOn` ended with 4,113 waiting, where 2,250 are allowed. We did not trace why.
It passed, with about 800, once results had left the home region's log, which is that test's narrow place.
