# Dated calls

## The problem

An outcome is kept for 20 minutes. An attempt that was held for longer was applied again ([K16](bugs/K16-a-held-attempt-is-applied-again.md)).
Nodes guessed at suspensions from leaps of their clocks. That missed proxies, and refused good calls ([K170](bugs/K170-a-clock-that-keeps-leaping-stops-tentative-updates.md)).

## The rule

A write bears the region's time of its making. Whoever forgets an outcome saves its date plus 15 minutes, and a call that is no younger and has no outcome never runs.

| option | why not |
| --- | --- |
| Refuse a call that is over 20 minutes old by the host's clock | It is applied twice as soon as a clock is set back. |
| Save the date with no margin | A repeat of a key may bear a date that is 15 minutes later. A small exhaustive model applied it twice, and so does `K16-no-margin-for-repeats`. |
| One saved date for the whole shard | Built as a planted bug, `K16-sequencer-shares-the-date`. Other outcomes raise it during a partition, and a sound update that waited in a journal ends in doubt. |
| Date a call anew when it is told that it is too old | That is just what a caller that wakes from a suspend would do. |

The other choices were reasoned, and not built.

**A wrong date must not block others.** Were an outcome with a date eight days ahead forgotten after 20 minutes, its shard would turn every call away for eight days.
To refuse all dates ahead of the host's clock would fail calls whenever clocks differ. So forgetting waits until the clock is 19 minutes past the date. Only a client's date that is over an hour ahead is refused, to bound the room.

**Nor must clocks that were ahead for long.** Then the saved date is truly ahead. Hosts spread a floor that lies three minutes above it, and date by that.
A floor that stood still would keep every outcome until the clocks caught up, and one at full speed would never be caught. It runs at a quarter.
Meanwhile outcomes are kept four times as long, and an HTTP caller must take its dates from `/v1/time`.

**Two nodes whose clocks disagree** both date by the later clock, since a late date is harmless.

## A leap between a call and its repeat

The 15 minutes of margin were counted in dates. A program's own repeat of a key gets a new date, so after a leap of the region's time it lay beyond the margin.
Held until the first outcome had gone, it was applied again. This was found by reading, and `HeldAttemptTest#norIsARepeatThatWasDatedAfterALeap` shows it.

Now each node notes where its dates ran ahead of its monotonic clock by over 10 s (`DateLeaps`). A call of the 15 minutes before a leap counts as later by the leap,
both for the date that is saved and for when it may be forgotten. So after a true correction nothing is kept longer. After a wrong leap that was undone,
15 minutes' worth of outcomes stay until the clock gets there, and no call is turned away.

| option (reasoned, and not built) | why not |
| --- | --- |
| Raise the saved date to the region's date of four monotonic minutes ago | It misses a leap that has been undone, and one that came before the node started. |
| Raise it to the highest date ever given out | Two minutes of clocks that are a week ahead would leave every rightly dated HTTP call in doubt for a week. |
| The client remembers the first date of each key | The repeat that matters comes from another process, after a crash. |
| Count a call as made at the end of the leap | Each reopening of a shard is a small leap, so frequent ones would keep outcomes for ever. A shift costs only the time that the shard's clock has lost anyway. |

One trap: a later call may now be forgotten before an earlier one. An actor's header holds only the latest date of its keys, so it asks whether *all* dates up to that one are covered.

### In a region that is cut off

Such a region cannot tell of its leap until the first outcome may have gone. At first, a call from just after a leap that had been told was in doubt once it was four minutes old.
But nodes that all restart forget the leap, and nodes that restart into a wrong time never see one. `HeldAttemptTest#norIfAllNodesOfThatRegionThenRestart` and `#norIfTheyRestartWithRightClocks` applied the repeat again in ten cases of twelve.

| option | verdict |
| --- | --- |
| Shards tell their node all the leaps that they have saved | Not built. Each idle hour before a move counts as a leap there, so every shard in the world would keep outcomes for that hour more. |
| **They tell only those that a node has seen,** and those that a set-back date shows | Kept. A shard now saves these even if it has no outcome, and shard 0 saves its date whenever it opens in a partition. Alone, it misses a leap that came while all nodes were down, and stayed. |
| **Once any leap is known, a call that is four minutes old and has no outcome is in doubt** | Kept. It needs no word of that very leap, since one shows whenever two times meet. A busy shard did so already, since its saved date trails the clock by that much. |

The second rule rests on a clock, and would hide a fault in the saved date from every test that holds a call for long. So it has a counter, which those tests want at zero.

**What no rule on dates can mend.** Let the actor's region forget the first outcome before it hears of the leap, and let the repeat arrive bearing a date that this region has given out in the last four minutes, or has yet to give out.
That needs a leap that was undone, or a partition that has only just healed. The repeat then has the same bytes as a call made at that date, when the key has lapsed, which must be applied.
Only the first outcome tells them apart, and a shard that kept all outcomes for as long as any region is out of reach would have no bound on its size.

## Dates from outside

- **A UUIDv7 key is not read as a date unasked.** An order's id may be an hour old at its first use, or come from a device whose clock is wrong. Such a call works today, and would be in doubt for ever.
  It cannot be told from a held repeat, so the caller must say `Idempotency-Key-Date: uuid`.
- **The header is the key's date, and not the call's.** The saved date trails the clock by only four minutes. A repeat at ten minutes whose first attempt never came would be in doubt, though the key is promised for 15.
  So the node dates the call by its own time, held between the key's date and 15 minutes later. All repeats then lie within the margin.
- The TypeScript client dates a key that the application gave it 15 minutes back, since it may be such a repeat.
- Neither client uses its own wall clock for a date. After that leaps, each asks for the time before it sends ([K223](bugs/K223-a-refused-date-lost-its-place.md)).

## Cost

| where | bytes |
| --- | --- |
| a write on the wire | 6 |
| each client in an actor's or a copy's header | 5 |
| a keyed outcome | 9, and 5 in its actor's header |
| a shard's own record | 7, and about 9 for each of at most 8 leaps. A handover and a clock reading carry the leaps too. |
| a journal | 5 when the second changes |

A client read the wall clock twice for each call, and now does so once a millisecond. A host no longer reads it to admit a call. These are counts from the code; no benchmark was run.

## What is left

- The keyed updates of a region that is cut off may be in doubt, if most of its clocks are then set back by over four minutes.
- A repeat that was dated in a cut-off region whose time had leapt ahead is a new call, if the first outcome goes before the leap is told, and the repeat's date is not yet old when it arrives. [See above](#in-a-region-that-is-cut-off).
- The floor is known only once the shards have opened. If the clocks were ahead for long, and all nodes then restart with right ones, a call in the first moments may be in doubt.
- While the floor is in force, an HTTP call that is dated by a right clock is in doubt. A shard cannot tell clocks that were ahead from clocks that are now behind, and under those the call would be a held one.
- An update that is rejected as lost before any attempt of it has come is dated by the host. That its held attempt never runs rests on that clock being no more than 15 minutes behind the caller's date.
- Outcomes of disk format 5 have no date, and raise nothing. No call of that release had one.

## What went wrong

Deleting the guess removed a timer, which moved the simulator's random numbers, and three tests failed that had passed by chance.
`RepeatedBequestTest` needed a directory that lags. `AbsentClientTest` needed a silent connection to be closed, which the simulator did only for one in two.
`AbsentRegionTest#everyNodeRestartsAsSoonAsTheOneBeforeIsReady` also failed on the old code, with one of eight seeds.
