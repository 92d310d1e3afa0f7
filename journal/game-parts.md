# A library of game parts

**The problem.** A back end for a live game had to write its own sign-up, lookups, friends, matchmaker, leaderboard and mail, where Nakama has them ready.
A search by value was a scan, of 3.8 s at a million players. The cookbook's post with its rank fell from 7,000 a second at a thousand players to 970 at a million.

## Hosting a library's actors

A node hosts every actor that a jar on its class path registers. So a library of them would add its types to the schema of every game, or each game would need one more jar in every command and configuration.
Instead the jar registers nothing, and lies among Tern's own. `@Hosts` has the compiler register the named parts with the game's actors.

## The designs

These were reasoned through, and only the chosen ones were built. [leaderboards.md](leaderboards.md) has two earlier boards.

| part | chosen | why not otherwise |
| --- | --- | --- |
| unique names | An actor for each name, under a digest | |
| lookups | 128 partitions by id, each two `Ranking`s that serve as sorted sets | By value, an exact lookup is one call, but a million players of level 1 fill one actor. Ranges that split need a protocol. |
| friends | Each side keeps whom it has added, and tells the other | A trade would stop at a cut. |
| matchmaker | One actor for each queue, with the game's rules as a service | A letter cannot be stored, so a ticket cannot bring its own. |
| leaderboard | 256 partitions by player. Four tallies count the players of each score, and change twice a second through one collector. | A post costs a copy of the state that it changes, so that must be small. A rank needs all scores, so it must read a large state that seldom changes. Bands of scores overflow on ties. |
| mail to all | One multi-instance list, and a field in the player's actor | To push to a million took 25 s. A mailbox of its own could not add gifts in the same update. |

The price of the board is that the rank of a post lags behind the others' scores by a second or two.

## A board after a restore

A board's actors tell each other differences. So a restore that took back only some left the quick ranks wrong for good: a player was 40th of 20 (`RestoredPartsTest`).

| option | verdict |
| --- | --- |
| Keep all of a board's actors in one region | A multi-instance actor is restored from its newest copy, so they would still part. |
| A task compares the counts now and then | Posts are under way meanwhile, so a busy board would never agree. |
| Number the letters | It finds a gap only at the next post, and a closed season has none. |
| **Each letter bears a checksum of all that its sender has told, and the collector asks for one now and then** | Chosen. It needs to know nothing of restores, and also finds a dead letter or one that was retried late. |

At any difference the collector begins a new round, and each partition tells its scores again, a thousand at a time. A change is told only if it lies before that page.
Meanwhile a rank asks all 256 partitions, so it is slow and right. To keep the old counts until then would have halved what a tally holds.
A check comes each minute, and half as often after each that found the board idle, up to a month. At first it asked all 256 partitions, and a season of two players then took 245 s in the test kit, on a crowded machine.
Now it asks only those that have scores, and a partition that has scores and is not asked speaks up after three such periods.
A like season then took 147 s at a load average of 150 to 190, which shows no sure gain. By reasoning, the rest is the five minutes a day around a dozen checks, which the kit does not skip.

## Measured

One node with one loop had three cores, and its Java client one, of a machine with a load average of 110 on 32 cores. So only the ratios mean much.
Scores were spread evenly over their logarithm, up to 500 million. Every post raised a random player's score to the top. The sizes took turns, for 6 s each in the first row and 3 s in the others. No call failed.

| a second | 1,000 players | a million |
| --- | --- | --- |
| a post with its rank, 64 callers, three runs | 2,770, 4,650, 4,440 | 2,130, 2,920, 3,240 |
| a rank, 64 callers | 25,000 | 14,100 |
| five on each side of a player, one caller | 188 | 44 |
| the first ten of a range of an index, one caller | 528 | 41 |

A million letters filled the board in 16 s, and the index in 21 s. Then 100 ranks and ten ranges agreed with a model.

All six were timed later, with checksums in the board, in the same way and at a load average of 110 to 130. One node was measured at 1,000 players, filled to a million, and measured again.
Each figure is a pass of up to 2 s with 64 callers. A player was drawn by the cube of an even number from 0 to 1, so the first 0.1% had a tenth of the calls. A first pass to warm up is left out. No call failed, and names and mail were checked as they came.

| a second | 1,000 players | a million |
| --- | --- | --- |
| a name's owner | 12,400, 13,900 | 10,400, 13,400 |
| the claim of a new name | 4,760, 5,030 | 4,900, 5,470 |
| an invitation and its withdrawal | 2,910, 2,910 | 3,030, 3,290 |
| a check for mail, as a task | 3,620, 4,620 | 3,070, 3,620 |
| a ticket that is paired, beside 1,000 or 45,000 that wait | 5,700, 6,460 | 3,880, 5,220 |
| a post with its rank | 2,990, 3,780 | 2,520, 2,410 |
| the first ten of a range of an index, 4 callers | 766, 873 | 40, 41 |

The recount of that board of a million took 2.2 s. A quick rank agreed with the exact one before and after it.

## What is left

- A lookup in an index of a million is twenty times slower than in one of a thousand. It was not profiled.
- The most that a board and an index hold was worked out from the size of a state, and not tried.
- Kills, cuts, deploys and restores were tried only in the simulator. The board and the friends met [the restore of one region](bugs/N1-a-restore-left-game-parts-at-odds.md), which can also take back an index's entries.
- The sample's `Citizen` leaves out the matchmaker. `./tern node` hosts the sample beside a game, and so would meet two providers of `MatchRules`.
