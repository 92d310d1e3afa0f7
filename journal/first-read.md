# What a copy shows before it has heard from its sequencer

## The problem

A cold copy waited 0.9 s for its first state, and then showed the empty actor, as `confirmed` and stale. That was meant for partitions, as promise 5 asks.
But one disk whose syncs took 700 ms did it too, in any region that the first push touches: the reader's, the sequencer's, or the one that holds its standby.
With that disk on each of six nodes in turn, 11, 0, 11, 0, 22 and 0 of 120 first reads were empty. A game that ignores `staleMs` showed an empty guild.

## Options

| option | why not |
| --- | --- |
| Wait longer | A call has 1.5 s, and a first push needs two commits or more. |
| Answer `tentative` in place of `confirmed` | It is true, and the guild is still empty. |
| Refuse unless some link is down | A cut to a third region would bring the fault back. And with its own store away, a region could serve no new actor, against promise 5. |
| Hold all the copy's calls | Updates would wait for the sequencer's store, against promise 5. |

These were reasoned, and not built.

## The choice

Only reads of the empty prefix wait (`EmptyViewGuard`), each by itself, and are refused 100 ms before their deadline. The empty actor is shown once each region that might have the sequencer is ruled out:

- Its heartbeats have been silent for a second. One silent host in a region that answers counts only after 5 s, since a failover replaces it sooner.
- It has answered a glance with `Unused`. That takes a read and no commit, so new actors are served beside a slow disk.
- It has named its last claim, and the reader's replica of the directory has come that far and lacks the name. That takes nothing of the region's store, and no majority ([E8008](bugs/E8008-one-store-stops-reads-of-new-actors-everywhere.md)).
- It is the reader's own, and its store is away.

A copy asks only if a read has waited 500 ms, so a sound cluster sends almost no more messages.
Updates are taken as before. A view that has one says `tentative`, and is served, since a player must see his own action.

## What it costs

While a sequencer's store is away and the links are sound, a region that has never read the actor cannot read it.
Each shard reads its last claim as it opens. One that cannot open, for want of its store, holds up the first reads of its names in other regions, if the directory has no majority either.
