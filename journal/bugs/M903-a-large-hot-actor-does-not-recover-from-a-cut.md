# M903. After a cut, a large hot actor did not catch up over links that carry its steady load

**Fixed.**

**Found by** A test of multi-instance actors from outside.

**Showed** A state of 4 MB, links of 14 Mbit/s and a cut of 45 s. Over 160,000 tentative updates had no verdict 140 s after the healing.

**Cause** Traced in virtual time, on a link with a bound on its rate. Both ends took a slow link for one that loses messages.

- A backlog changes the state faster than the link carries the changes, so pushes queued. With no answer for 1.7 s, the sequencer sent all the deltas again, or the whole state. That took as long, and caused the next repeat.
- Heartbeats queued behind them. After 1.5 s each end took the link for cut, stopped sending, and then repeated itself at once.
- The copy sent its 2 MiB of credit again whenever 0.8 s brought no progress. The sequencer was then still reading the last repeat.

**First fix** A `LinkProbe` follows each push of over 64 KiB, and its answer says that the push has left the link. While one is overdue, `PushWindow` holds news and repeats back, and they then leave as one push.
After a push that took over a second the link rests, so that heartbeats and updates pass. `JournalSender` puts off its repeat while the sequencer answers, for up to 10 s.

| tried, with 2 MB over 7 Mbit/s | without a verdict 40 s after the healing, of 4,500 |
| --- | --- |
| nothing | 5,718 |
| the window | 4,498 |
| and the rest | 4,252 |

With the copy's part too, and a state of 4 MB, that backlog drains in 42 s, and over 14 Mbit/s in 18 s. A longer timeout for large pushes would need no message, but would slow every recovery from a real loss.

**Cost** Two small messages for each large push, in wire format 7. A link that answers within 500 ms holds nothing back.
Over 7 Mbit/s, of which the steady changes take 30%, the pushes stay large after the backlog has gone, and verdicts take up to 6 s for as long as that load lasts.

**Fix** [One link for all actors](../link-flow.md) replaced all of that. Updates flow while a state crosses in pieces, so the deltas become small again. Over 7 Mbit/s the backlog is gone in 20 s, and verdicts then take under 0.6 s.

**Test** `ThinLinkTest#theBacklogOfACutDrainsWhilePlayGoesOn`. After the first fix, on real processes, the run that first showed the bug gave every update its verdict.
That was on four busy cores, too few for the bench to judge times: a fifth of the cut's updates were resolved later than its 60 s.
