# Sequencing: copies follow by state deltas, not by replaying updates

## The problem

The starting design streams the confirmed updates to every copy, which replays them, and stores a large
state as a snapshot plus a tail of updates. Writing out the costs before building it showed three troubles.

1. The hot lobby takes 750,000 updates a second. Every copy would run all of them, and the sequencer's own
   loop would run them twice (once as sequencer, once as its region's copy): 0.67 µs for each run, before
   any call is read from a socket.
2. A stored tail is replayed by whatever code loads it next. Newer code may give another result. A result
   checksum does not catch a different *state*, and a code fingerprint turns every upgrade into a refusal.
3. During a rolling upgrade, or with one careless `HashSet`, copies drift apart until a checksum notices.

## Options

**A. Replay updates** (the starting design). Cost for each update, none for the size of the state.

**B. Ship the difference between two encodings of the state.** Only the sequencer runs the confirmed order.
A copy patches bytes, and gets verdicts for its own updates only. The same delta is appended in the store.

Measured with random overwrites of a random state, on a busy machine, one run each. A's bytes are computed
(payload plus three); A was not built end to end.

| state | updates in one save | A: bytes | B: bytes | B: find the delta | B: apply it |
| --- | --- | --- | --- | --- | --- |
| 600 B | 1 of 100 B | 103 | 110 | 0.3 µs | 0.2 µs |
| 6 KB | 1 of 100 B | 103 | 111 | 0.5 µs | 3 µs |
| 128 KB | 500 of 35 B | 19,000 | 18,569 | 0.1 ms | 0.1 ms |
| 1 MB | 2,400 | 91,200 | 93,541 | 0.5 ms | 0.9 ms |
| 1 MB | 10,000 | 380,000 | 333,405 | 1.9 ms | 1.1 ms |
| 1 MB | 48,000 | 1,824,000 | 1,048,576 (whole) | 4.4 ms, wasted | none |

B sends about the same bytes as A until the state saturates, and fewer after. We chose B. It removes troubles
2 and 3 outright: no stored or shipped byte is ever interpreted by an update.

**What B costs.** Each save encodes the whole state, so an update of a large actor is O(state), shared among
the updates of one commit. For a megabyte of primitives that is tens of microseconds; for a megabyte of small
objects, milliseconds. `Pace` spaces a multi-instance actor's saves by the bytes they write; see
[the hot lobby](hot-lobby.md).

## Subscriptions are durable

The starting design has a cold copy ask the sequencer first. But after a failover *every* copy on the dead
host is cold. At peak a quarter of guild calls concern a remote sequencer and a third of the shards move, so
several percent of guild reads would pay a trip of 70 to 250 ms, long after the fault, against a budget of 1%.
Serving the cached prefix at once instead would break the 3 s visibility promise for idle copies.

So a copy acknowledges a push only once it is cached, and the sequencer keeps a mark in the outbox until every
copy has. The cache is then current whenever the subscription stands, and a failover needs no traffic at all.
The price is one small write in each following region for each save. Only a copy that has never followed, or
has been unused for an hour, asks first.

## A late first answer is not an outage

A cold copy waited 900 ms for its sequencer and then showed what it had. The audit's `rejoin` scenario saw a region that had just joined again
show the empty actor, on healthy links. We suspected that the sequencer's region counted as unreachable, because some answers came within a few
milliseconds. The records pointed to the timer instead: an actor's first caller waited 0.9 to 1.2 s, and the quick answers went to later callers, since the wait
is counted for the copy and not for each call. A region that starts asks for all its actors at once, over new connections, and that takes over a second.

Now a copy that never had a prefix keeps its callers waiting, until they are refused if need be, during the first 10 s for which its region serves (`FirstPushWait`).
Only a link that is found down ends this sooner: one that answered and has been silent for 1 s, or one that has not answered in the region's first 3 s.
The time was at first counted for each shard, so every failover in a remote store's outage refused unseen actors for 10 s (`ColdFailoverTest`).
We first took the 1.5 s after which a region counts as unreachable. `WaywardActorTest` then failed, because a call made as a partition began ran out of time first.
While the copy does not know its sequencer's region, any region's link counts. So does a claim that the directory has just failed, as `RegressionTest` required, except in a
region that has joined again, which has its own earlier updates to hide. A region whose hosts all restart in a partition refuses actors that it has never seen for 3 s, and then serves them.

The time was next counted for each host. The audit's `secure` and `combined` scenarios then saw unseen actors refused for 2 to 4 s whenever a node returned to a region that was cut off.
Now each report between a region's hosts says for how long the region has served, and a host takes the longest time that it hears (`ReturningHostTest`).
Passing on which links are down would not have covered a sequencer whose store is away. The price is that a returning host gives a sequencer only the usual 900 ms, though its connections are new.

In one run of `rejoin` before the change, the region that joins again gave 58 answers with no prefix, at its first start and after its return, and 4 of them broke `own-updates-shown`.
In one run after it there were none.

We did not make the long wait the rule at all times. Heartbeats go on while the sequencer's store is away, so every actor that a region had never seen would be refused
throughout such an outage, against promise 5. What remains is that a sequencer which is 900 ms late after those 10 s is still taken to be away.

## Smaller choices

- **A copy never rejects.** Its view may be behind, so a conditional update read from `latest` would fail
  there for no reason; and a local rejection would have to be stored anyway, to stay rejected. The update is
  journaled as a no-op with an *objection*, and the sequencer decides.
- **Receipts are decided by id**, not by a table of epochs and positions. An owner that has no trace of an id
  commits a rejection under it. Confirmed numbered updates need no record: the client's floor above the
  number, with no rejection stored, says as much. That is what lets 150,000 receipts a second last 15 minutes.
  (This was wrong, and confirmations are now [kept as ranges](receipts.md).)
- **Retries are by state, not by session.** The starting design gives retries to a pair of shards. That needs a
  numbered, durable stream for each pair, and one slow actor holds up the rest of it. Instead each message
  states a fact that stays true, and only an actor with something undelivered is on the host's list of chores.
  Heartbeats do belong to pairs of hosts.
- **The home region has a copy like any other.** Serving its tentative view from the sequencer's running
  state would save a copy, but would show other regions' unconfirmed updates, against promise 3.
