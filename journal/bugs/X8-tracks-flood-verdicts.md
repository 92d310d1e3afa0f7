# X8. 7 KB of Tracks ended a node

**Showed.** A player had 32,768 runs of one verdict recorded for each of 150 clients, and then asked for them all in one write. The heap ran out.

**Cause.** Each `Track` was bounded, but nothing bounded them together: not the reads of the archive, nor the verdicts that waited to be sent.

**Fix.** One `Track` brings at most 1,024 runs, parses about as many, and excepts at most 1,024 numbers. A lane has at most eight reads of archives under way, and the rest
queue. Tracks that wait, and all verdicts on their way to clients, are charged to a budget of 32 MiB (`Site.tracking`). While that is exceeded, or the store is in trouble,
a `Track` is dropped, and its client repeats it. A player's tracks are also charged to its allowance.

**Test.** `RogueTracksTest.oneTrackBringsABoundedNumberOfMessages` and `tracksAreDroppedWhileTooManyVerdictsWaitAndAnsweredAfterwards`. Both fail without the fix.
No test shows the queue of reads by itself.
The first case, rerun: 200 of 200 logins confirmed, the worst after 27 ms.

**Cost.** A client that was away, and whose verdicts lie in short runs, needs more rounds to catch up. A dropped `Track` delays verdicts by 1 to 4 s.

**Attacked.** 200 honest clients missed 1,500 verdicts each, in runs of one, and asked for them at once after a restart. All 300,000 came within 13 simulated seconds, and none was called lost (`MissedVerdictsTest`). By reading, every byte of the budget is given back, and a track that is cut short still gets on by a page. Nothing found.

**Found by** The reviewers of `675720e5`.
