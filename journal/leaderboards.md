# Leaderboards

In a trial of a game, one actor was full before 375,000 entries, a score took 58 ms, and a rank over 64 shards was served 38 times a second.
Nearly all of that went into encoding and decoding a map, an object at a time.

## The collection

| option | result |
| --- | --- |
| A row in the store for each entry | It alone would put a million in one actor. But an update would have to wait for reads, and undo, moves, copies, backups and exports all take a state to be one array. Not built. |
| A tree in arrays | Its changes stay in place, but it takes about 41 bytes an entry against 30, and every commit copies them all. Not built. |
| One array of entries, and two sorted arrays of their offsets | Chosen. It is an ordinary stored class, so the runtime did not change. `Delta` finds the shifted runs, and every 49th save is still a whole snapshot. |

## A million

One node with one loop shared three cores of a busy machine with a Java client. Names were `player-N`, and scores were spread evenly over their logarithm, up to 500 million.
Each caller raised a random player's score and awaited his rank, for 4 s after 4 s of warming, in one run each. Then 100 ranks were checked against a model.

| design | 1 caller | 64 | 512 | p50 at 512, ms |
| --- | --- | --- | --- | --- |
| four parts by hash, counted by queries | 76 | 390 | 1,460 | 349 |
| the same, with a run's updates before its queries ([diff](leaderboards-updates-first.diff)) | 70 | 730 | 2,270, and many refused | 111 |
| that, in eight parts | 76 | 470 | 2,670, and many refused | 73 |
| **four parts, counted by updates** | 40 | 1,400 | 6,930 | 70 |
| 512 parts, which keep bands of scores and a tally up to date by letters ([code](leaderboards-bands.diff), with the driver) | 95 | 2,510 | 5,020 | 96 |

The ranks of the two rows with refusals were not checked, since the model had counted the refused scores.

The first guess was that queries of packed arrays would be cheap. But no update runs on an object that a query has had, so each turn between them copies 7 MB several times.
Sorting a run gained less than expected. A likely cause is that runs are cut at 10 ms by what the last one cost for each call, and here that cost is fixed.

The bands are faster under light load, and have no large actor, so they suit ten million. But they take three kinds of state, their ranks lag by a letter, and a band overflows if 250,000 players share a score.
So the cookbook has the four parts.
