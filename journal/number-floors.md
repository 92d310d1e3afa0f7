# No number is used twice

## The problem

A promotion or a restore takes an actor back, and its versions then counted on from there. On real nodes, a buyer who had read
"a sword for 5" at version 2 bought "a stone for 500" under `ifVersion=2`. Event numbers did the same
([O909b](bugs/O909b-a-saved-event-number-is-not-checked.md), [C3003](bugs/C3003-a-follower-kept-events-that-were-taken-back.md)).

## Options

These were weighed, and only the last was built.

| option | why not, or why |
| --- | --- |
| A history id beside each version | It changes three clients, and protects no program that saves plain numbers. |
| Count the rewinds in a version's high bits | Two restores of one backup would count alike. JavaScript leaves only 53 bits to share. |
| An actor shows the floor from when it is loaded | A version is then told that is not stored, so a host that has not heard of the floor can tell an earlier one. Every actor rejects one true `ifVersion`. |
| A floor for each region, so that survivors do not leap | It must then pass to heirs, and to wherever a lost name is created again. Actors move, so programs must expect a leap anywhere all the same. |
| **One floor for the cluster, and a version leaps with the actor's next update** | The leap is stored with that update. Until then the stored version names the very state that it named before, so an `ifVersion` for it rightly holds. |

## Versions

The floor is in the topology, and rises in the very change that promotes a region or begins a restore. It is the time in microseconds plus 2²⁸, and at least 2²² above the last. At first it was 2²⁸ above the last, and [outran the clock](bugs/B8006-two-restores-gave-out-the-same-versions.md).
So it is above every earlier version of an actor that averaged under a million updates a second, even if the last floor was lost, and even if the clock is a few minutes slow.

A promoted region serves only under the topology that promoted it, and a restore binds its heir's shards to its own. A third region may be later, so a handover carries the floor.

Only an owner leaps. A version keeps its last six digits, which is how the outside checker still tells how many entries of a view are confirmed.

## Watches

A watch ends if it has seen a version that was taken back. The first leap hid that, since one update passed every old mark, and its test was at first changed to suit.

| option | |
| --- | --- |
| Compare the last six digits across a leap | Built first. A watch was not told if the actor had since had more updates than it lost. It also ended watches that were only ahead of a copy, once any region had been promoted. |
| Every push and every copy carries the versions that the actor leapt from | A watch at a cut-off copy need not wait. But it touches every path of a copy, for something that happens once in years. |
| **The owner keeps them, and a doubtful watch asks** | `VersionGaps`, in the actor's header. A caller already asked the owner about a watch that was ahead, so that one check now decides every case, and no host ends a watch for this. |

A mark is doubtful if the next value's version is lower, or is a leapt one that is 2²⁰ or more higher. A gap is noted whenever one save raises the version by over 2²¹, so whatever makes an actor leap is covered.
Eight are kept. Beyond that the oldest two are merged, which may end a watch from eight rewinds ago without need.

## Events

An `EventLog` learns the floor from its context, leaps as it next publishes, and stores the number that it leapt from. `after(n)` is rejected if `n` lies in such a gap.
`restore-actor` and `context.clear()` use no version twice, so they raise a floor for that actor's events alone, which is kept in its header until the cluster's passes it.
That floor lies just above the highest number that the actor has published. The time plus a fixed step was tried first, and [outran the cluster's floor](bugs/B8004-floors-run-ahead-of-the-clock.md). A smaller step could be used up by one long round.
Numbers that have never leapt are not followed, and are taken to be under 2⁴⁰.

| what becomes of the events that the log keeps | |
| --- | --- |
| They keep their numbers, and one answer ends at a gap | A program that polls `after(0)` once would miss the newest. |
| They keep their numbers, and each is sent with its own | A new shape of answer in three clients. |
| **They leap too, and an old number is translated** | Numbers stay consecutive, so clients that were shipped follow as before. |

The followers' stamps were to go, and stay: they also notice a log that the game's own code has replaced, which no floor sees.

## Cost

A comparison as an actor wakes or is saved. After a first rewind a version takes eight bytes, and an actor and a log each store two numbers for each leap. An actor whose log has leapt has three more in its header.
