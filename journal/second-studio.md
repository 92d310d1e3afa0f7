# A live-ops back end, built from the archive

A first game on c06151e8 needed a workaround for nearly everything around its actors. It was built again on d75ccc316,
and tried as a new user would: from the release archive and its manual, outside the checkout. The machine was overloaded, so nothing here measures speed.
It needed three workarounds. On the archive of 02f7b622f it needed none, as the last section tells.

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

Not tried then: the C# client, a million players in any part, a promotion or the restore of one region, and logins on more than one node.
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

## Again, on 02f7b622f

The game's sources went unchanged into a project from the new archive's `tern new`, with an empty Maven repository. Both builds compiled, and the 8 tests passed.

| earlier workaround | now |
| --- | --- |
| A node run by hand for logins | `tern up --rules` made two secured regions of three nodes. Seven good and bad tokens of the two issuers got the right answer at each node: at first, after two nodes restarted while the issuers were down, and after the restore. |
| A hit's number outside Java | It is decimal over HTTP and in TypeScript, though still a string: `"107"`. |
| `javap` | Not needed. The manual names the package and links to the archive's sources, which have every signature. There is no Javadoc, and a project's `lib` has no source jars. |

That cluster took the 24 players' load, under a service's token. Besides, 18 mutual friends logged in from both issuers with the TypeScript client. Six stayed online, and twelve came or went at each fault.
A stream of new players took one ticket each, in three queues, of which one served both regions. Six lone tickets waited through each fault, and got a partner after it.

| fault | every friend's view was right | the lone tickets |
| --- | --- | --- |
| A node of each region was killed, while the webhook and the issuers were down. | after 10 s, with the nodes still dead | matched |
| A region was cut off for 30 s. | after 11 s within each region, and 5 s after the heal across them | matched |
| The second build was rolled out. | after 11 to 13 s, in each of six rounds | matched |
| A second backup under load was restored into a new cluster, and only some friends came back. | 3 s after they did | matched |

A player is meant to stay online for 7 to 12 s after he goes. None of the six who stayed was shown offline in the kill, the cut or the deploy.
Each of 912 tickets ended in exactly one match of two. The game's 736 checks were right before the restore, and its 829 after it, when the calls that ended after the backup began had been repeated under their keys.
The webhook got no match twice before the restore, and 8 repeats in all after it. The old cluster had gone on for some seconds after its backup.

The check of the tickets also asked that each match be reported by then, and failed for two matches, and for one of them again after the restore. Both had ended while the webhook was down, and the mock fails a fifth of its calls at any time.
One was reported within three minutes. The other took 13: its last refused attempt was seen at the mock, and the next came after the restore, within the pause that the manual gives.
A first count of the lone tickets that still waited had a race of its own, so for the kill, the cut and the deploy their matches are the only evidence.

Not tried: the C# client, a real login service, a million players in any part, any speed, a promotion, a leave, the restore of one region, and a watch that stays open across a restore.
The hung service and the 300,000 resets were not repeated.
