# One link for all actors

## The problem

Nearly all flow control between a copy and its sequencer belonged to one actor, so forty actors had forty budgets on one link. Each guessed by a timer whether slow meant lost.
We knew from [M903](bugs/M903-a-large-hot-actor-does-not-recover-from-a-cut.md), [P4101](bugs/P4101-repeats-choke-a-thin-link.md) and [P-19](bugs/P-19-large-actors-are-seen-late.md), whose fixes had each added one more window or timer.
The standby's gate also held every batch and push as encoded bytes, and dropped them after 6 s.

## What was built

| part | what it does | in place of |
| --- | --- | --- |
| `LinkFlow` | An actor releases a position, the gate clears it, and the link then pulls the messages. | bytes at the gate; two rules for repeats, with their allowances for the gate and for heavy pushes |
| `HostLink` | Serves three queues in turn, 60 KiB each: quiet actors, backlogs, and one large message in pieces. | bytes a turn; the pacer of pushes; the link's rest after a large push |
| `LinkWindow` | Keeps on the wire what arrives in a round trip and 200 ms. A probe follows each 15 KiB or more, and the receiving host echoes it without its store. | `PushWindow`, and a probe for each large push |
| the echo's room | A journal may have unresolved eight times what the receiver's inboxes have free, and 64 KiB in any case. | credit for each actor, with its reservations, expiry and acknowledgements |
| `PushQueue` | Pushes that have waited leave as one, and as a snapshot if their deltas outweigh that. | withheld pushes and held news, which were two mechanisms |

A quiet actor's message is an ordinary envelope with no header of the link's, and no acknowledgement of its own.
Heartbeats now overtake pushes, so each says for how long news has waited for its link. Without that, `staleMs` would have been wrong.

## What it gave

In virtual time, one run each. The scenarios are those of `ThinLinkTest`.

| | before | after |
| --- | --- | --- |
| A state of 4 MB over 7 Mbit/s, after a cut of 45 s: updates without a verdict 20 s after the heal | 2,283 | 162 |
| the same from 40 to 70 s, at 100 updates a second | 233 to 453 | 27 to 56 |
| 12 MB of 40 actors over 8 Mbit/s: the time to drain | 12.2 s | 12.5 s |
| the same: a quiet actor's verdict meanwhile | 10.2 s | 0.35 s |

That verdict took 2.5 s while every actor had its turn in one queue. The queue of quiet actors gave the rest.

Five regions sent 10,000 updates in 10 s to 2,000 actors, of which the busiest got 9%. The table counts batches, pushes, acknowledgements and probes between regions.

| | messages |
| --- | --- |
| before | 79,898 |
| with the link | 79,552, of which 236 are its own |
| and one push of news a round trip to any unwatched copy, where only those at rest had that | 68,885 |

So the link itself saves no messages. The last change costs such a copy's readers up to 0.3 s of freshness. Verdicts and watchers never wait for it.

On real processes, one run each, on a busy machine:

- Three regions on four cores sent 100,000 updates a second through a cut of 20 s. Confirmations took 1,319 ms at p99, against 1,286, and the same bytes crossed. So wide links gain nothing.
  The run with the link missed one window of tentative answers, mostly by the generator's lag, and the run without it passed.
- With standbys and links of 8 Mbit/s, 29 MB of 40 actors drained in 98 s, and 94 of 101 queries across the link were answered meanwhile.
- `./tern promises large` holds on 32 cores. [P-19](bugs/P-19-large-actors-are-seen-late.md) has the runs.

## Options that were not built

| option | why not |
| --- | --- |
| Numbered frames, and a session that ends at a gap | Each message would bear a header and need an acknowledgement, which is what millions of quiet actors should not pay for. Positions find gaps already. |
| A receiver that ends a stream wherever it drops a message, and no timer at all | It drops in about ten places: without its store, for a dormant copy, for a full batch, for a stale epoch, when it is short of memory. It also forgets what it had when it crashes. One that was missed would be a hang. So one timer stays, runs only once all has left, and brings a question. |
| The link repeats lost pieces itself | That is TCP over TCP. A large message that loses its connection starts again. |
| Room as a bound on the whole link | Results that are stored ahead use the same room, and pushes are what frees it. |
| Building each push only when it is pulled | The keys and deltas of a version that the standby has would need keeping apart from later ones. Joining finished pushes gives the same bytes. |

## What failed

- **We deleted the pace of a backlog,** six times its growth, as the link seemed to make it needless. A wide link then took a whole backlog at once. The pace protects cores and clients, which no window sees, so it is back.
- **Pacing pushes within a host** kept sequencers awake for longer, and evicted a third of the idle actors in `BulkImportTest`. Nothing is encoded there, so that link has no window.
- **A window that remembered a wide link** put seconds of queue on one that had become thin. One that is not needed is now halved each second.
- **Growing fourfold a round trip** was too slow. A seed with tiny pieces had a cold copy wait four round trips for its state, and give up. The first burst's delay now gives the rate.
- **Narrowing at each late echo** would have throttled quiet traffic whenever a loop was starved. A delay now counts only if it lasts, and not at all if half the bytes do not shorten it.
- **The simulator's thin link kept its queue** when it became wide again, for over a minute. About one seed in a hundred then failed for want of progress. We confirmed that cause in one, and they stopped once it was mended.

## What is missed

- **It adds more than it deletes,** by about 900 lines. The mechanisms that it replaced were small, and pieces, fair turns and the window are new.
- **Standby shipping is not on it.** That runs on another loop and connection, and keeps its window of up to 32 MiB. A link does not starve beside it, but on a thin one calls can wait behind it.
  A holder's answer includes its disk, so timing that would take a slow disk for a thin link. [A version with an echo on arrival](link-flow-shipping.diff), and a `LinkWindow` for each node, showed no gain in the drain over 8 Mbit/s above.
  It took 98 s again, and 89 of 110 queries were answered. That was one run on a machine with five times more threads than cores, so it proves little. Our guess is that single entries of a megabyte, which it does not cut, are what blocks the link.
  Its new case in `ShipperWindowTest` was not run. It was left out, since all that leaves a region waits for shipping.
- Results that are stored ahead keep their own window, and do not take turns.
- It has not run at full size. About 4,000 fresh seeds ran on its successive builds, and only a part of them had thin links.
