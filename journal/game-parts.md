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

## What is left

- Names, friends, the matchmaker and mail were not timed. The most that a board and an index hold was worked out from the size of a state, and not tried.
- `GamePartsTest` has crashes and cuts, but no deploy or restore. Nothing counts a board's tallies afresh after a restore of one region.
- The sample game does not use the parts.
