# A live-ops back end, built from the archive

A first game on c06151e8 needed a workaround for nearly everything around its actors. It was built again on d75ccc316,
and tried as a new user would: from the release archive and its manual, outside the checkout. The machine was overloaded, so nothing here measures speed.

## What was built

The game compiled at the first try. It has:

- A sign-up that claims a nickname and an address in one trade, and a lazy daily reset.
- A purchase that asks a mock store under a retry policy, and whose outcome is awaited by its key.
- A match with a minted key that calls a mock webhook when it ends, a reminder that starts a trade, and a trial that sleeps for days.
- Lookups by gold and by a name's prefix, friends with presence, the matchmaker, a seasonal board with "around me", and mail to all.
- Logins from two mock issuers, and a second build that adds an optional parameter to an update and to two tasks.

The first game's guild chat and its matches at 20 Hz were left out.

## What was tried

| where | what | outcome |
| --- | --- | --- |
| test kit | A season of 90 days in three regions, with a crash during a week's sleep | right |
| | An upgrade under a sleeping task and a waiting ticket | right |
| | A webhook that fails 12 times, across a crash; one that fails for a day | reported once; the `orElse` ran |
| | A sleep of 30 days whose actor moves, awaited by its key from two regions | ran once |
| | Lazy and spread resets that meet a trade, a letter, a move and a crash | each ran first |
| | The parts in a region that is cut off for 30 minutes; odd names, ties and extreme numbers | as the manual says |
| two regions of three nodes | 24 players made 3,599 operations over HTTP. Meanwhile a node of each region was killed, a region was cut off for 30 s, the second build was rolled out, and a backup was taken. | All 1,151 checks against the record were right. |
| | That backup was restored into a new cluster, and the 328 calls that ended after it began were repeated under their keys. | right, but see below |
| one secured node | Each issuer's own audience, `client_id`, a lone role, and a kill and a restart while the issuers were down | right |
| | An outcome by its key after the deadline, in Java and TypeScript; presence and a lazy reset in TypeScript | right |
| one node | 4,500 purchases that wait for a hung service | 10 of 10 other tasks confirmed |
| | 300,000 plain daily resets | No quest was wiped. A bystander's call went from 4.7 to 5.3 ms. |

After the restore, 4 of 1,133 checks found too few rents. The check was at fault: it repeated calls back to back, and each set a reminder of
the same name, which replaces the last. A second restore, with those calls spaced as in the run, had all 288 rents, each once.

Not tried: the C# client, a million players in any part, a promotion or the restore of one region, and logins on more than one node.
Presence went through a cut only in the test kit, and through no kill, deploy or restore.

## The workarounds

| what was met | workaround | since |
| --- | --- | --- |
| A local cluster could have no login service. `--rules` refused issuers, and `tern up` overwrites the nodes' files. | A node that was run by hand. | `--rules` takes them, and the logins were right there. |
| Outside Java, a hit of 100 gold read `8000000000000064`. | A record of the game's own would have been needed. | The text is decimal, as TypeScript then showed. |
| The manual named no package of the parts, and a new project has no Javadoc. | `javap`. | The manual points to the sources. There is still no Javadoc. |

## Smaller faults

- A season with daily posts to a board took 245 s in the test kit, where the manual said seconds. It now says minutes.
- An attempt that failed under a retry policy was logged as a bug, and `tern status` warned of it. That was mended, and not tried again.
- TypeScript said that no node could be reached when a task outlasted a short timeout. It no longer does.
- A task that waits for a slow outside service is still told that "the store or the actor's region did not answer in time".
- Nine secured nodes on four busy cores were not ready within 180 s of a restart, beside a running test. The cause was not sought, and the trial went on with six open nodes.
  `tern up` printed only the log's lines about stalls. That was mended, and not tried again.
- The manual did not say that lookups heed case, that equal scores share a rank, or that a player keeps a withdrawn mail which he has fetched. It does now.
