# A copy with millions of updates queued

**The problem.** After a heal no verdict came for 6 to 13 s, since a verdict waits for a view that has it, and the rebase ran in slices of the loop with rests between. And a copy that was killed
with 2.9 million updates queued gave no tentative answer for 7 s, while it read and ran them all.

The runs below had two regions of three nodes and a client on four cores, a state of 1 MiB, and 100,000 updates a second. Each figure is one run.

## The rebase

It is lent to another thread with up to 4 MiB of closed batches, while the next spilled page is read. The loop takes a slice whenever that thread gains little, and always runs the last updates.

At first every page was lent. With updates of 8 KB a page has 64, the hand-overs took longer than the work, and `WarmCopyTest` missed promise 4. Now 512 must be at hand.

The thread alone did not do much. A verdict was held for the prefix that was shown when its save was confirmed. In a drain that is a later one than the verdict needs, so the first verdicts waited for two rebases.

| | queued | first verdict after the heal | load of the machine |
| --- | --- | --- | --- |
| another thread | 4.3 million | about 9 s | not noted |
| and a verdict waits only for its own position | 3.2 million | 5.1 and 4.8 s | 170 |
| the same, on nodes that had run for longer | 3.2 million | 2.2 s, and then a gap of 1.5 s | 25 to 50 |

A trace of the 4.8 s showed exactly one rebase, which was lent for 4.0 s and got about 1.9 s of CPU. So the gap is the backlog times about 0.6 µs, on a core of its own. Updates need not commute, so no design runs fewer.
To give verdicts sooner, the view would have to show a rejected update ([M16](bugs/M16-a-view-shows-a-rejected-update.md)).

## The failover

| option | why not, or why |
| --- | --- |
| Only the faster rebase | Not enough: loading reads and decodes the whole journal, and the rebase reads it again. |
| Keep the view warm on a neighbour | Not built. Each update would run once more, all the time. |
| **Store the view, with an index of the journal** | One state is written for each 4 MiB of updates, or three states' worth, and only while no news comes. |

The index has each batch's place and size, and the queued ids as ranges. The marks and dates are in the header, which is saved first. So the batches that the view contains are not read at all.
Killed with 3.1 million queued, the copy gave no answer for 0.7 s, and none of the run's 7.2 million updates was lost or refused.

## A failover in the drain

A stored view used to be deleted with the first news, because it would show decided updates as tentative. So a failover in a drain still ran all that was left.
Now that of a spilled journal stays. Each new view is stored before it is shown, and verdicts wait for the stored view as they do for the shown one.
If the store is slow, the old view is deleted instead, which takes one small commit.

The index's ids go out of date with each verdict.

| how a successor learns which have left | why not, or why |
| --- | --- |
| Write the index again with each save | Not built. It is over a megabyte with 100,000 clients, three times a second. |
| Keep the decided batches until the next view, and read them | Not built. That can be millions of updates, and restores take the journal to be trimmed. |
| **Append the decided runs to the stored view** | About 13 bytes a run. |

Two regions of three nodes shared five cores with the generator, at 84,000 updates a second on a state of 1 MiB. The copy's host was killed 3 s after a cut of 50 s, with 4.5 million queued. One run each.

| | longest wait | calls that failed |
| --- | --- | --- |
| before | 4.65 s | 2 |
| after | 1.42 s | none |

That load had a few Java clients. Players on sockets get verdicts in runs of one, and a view is deleted once 2 MiB of those have been appended to it, which is about 190,000. A failover then runs the whole backlog, as before.

No seed had ever started from a stored view, since none queued enough. With a tiny threshold, 44 of 500 did, and in 18 one outlived news.

## A state of 4 MiB

At 60,000 updates a second, on a machine whose load was 160: killed with 1.3 million queued, the copy gave no answer for 0.8 s. The first verdict came 3.8 s after the heal, with 1.8 million queued.
All 3.7 million answered updates were confirmed, in order. In the 10 s of the drain only 88% of the calls to the region's other shared actors were within 20 ms.
