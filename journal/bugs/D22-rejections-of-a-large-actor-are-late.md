# D22. A flood of rejections at a large shared actor is answered late

Open. It came with the fix of [U1](U1-rejected-update-kept-its-change.md), which stays, since that bug lost data.

**Showed** A multi-instance actor holds a map of 40,000 entries. With 256 calls open on two connections, and every second one rejected, dozens of answers took up to 2.5 s (promise 2).
Before that fix the slowest took 0.65 s. No count was wrong in the runs that could be compared, and with 100 entries nothing was late.

**Cause** Each rejection that follows a good update costs an encoding and two decodings, at the copy and again at the sequencer. Why those calls wait, and are not refused, was not established.

**Fix** Not tried. The fixes that bound a turn by time did not end it: with them, on busy cores, 388 of 1,783 answers were late, the slowest after 2.8 s.

**Test** `./tern bugs D22`.
