# D22. A flood of rejections at a large shared actor was answered late

It came to light with the fix of [U1](U1-rejected-update-kept-its-change.md), which made rejections slow.

**Showed** A multi-instance actor holds a map of 40,000 entries. With 256 calls open on two connections, and every second one rejected, hundreds of answers took up to 3.2 s (promise 2).

**Cause** A connection with 64 open requests was not read, and a call's deadline starts when it is read. So half of the calls lay in the socket for one deadline, and then had another.

**Fix** `PipelineLimit`. Once a connection's oldest request has been open for 150 ms, it is read on, up to 1,024 requests. A loop that is itself behind does not do so, and refuses as before.

**Test** `LateCallsTest#requestsThatArePipelinedBehindSlowOnesStartBeforeThoseTimeOut`, which fails without the fix. The script that first showed it had 457 late answers before. With this fix and
[L9](L9-late-answers-at-a-restart-and-in-a-flood.md)'s it had none in 1,834, and the slowest took 1.7 s.

**Cost** One connection can have 1,024 calls under way, where it had about 130. Rejections at a large actor are still slow, so more of such a flood is refused.

**Attacked** By reading only. A connection has one timer at most, is not read on while its loop is behind or it is ending, and is still refused past 1,024 requests.

**Found by** A developer, while mending a neighbouring bug.
