# S85. A node that had rejoined a group was taken for an old disk, and the group waited

**Showed** Store seed 7721414. A node left a group, later joined it again, and lost power before it had an entry. Another member came back on an old disk. The group then waited for `tern accept-loss`, though only one disk was bad and the third member had everything. No answer was wrong.

**Cause** The old disk had a [sighting](S7-old-disk-beside-a-bad-one.md) of the node from before it left. The newcomer's empty log fell short of that, so it counted as a second old copy.

**Fix** A newcomer notes where the group's log ended when it joined, and tells the guard until it has caught up. Sightings up to there are not held against it.
That alone would let a disk from its first membership go on with it and an empty one. So if no log reaches the place where it joined, it counts as emptied.

**Test** `RejoinedMemberTest`. Its first case fails in 10 of 10 timings without the fix. The other two guard the other side: a newcomer's disk that does go back, and a group in which no disk knows that it left. Without the rule that it counts as emptied, the last still waited, but only for a listed node. The seed passes.

**Cost** One more position in each answer to the guard (wire format 5), and one more sync when a replica joins. The file `newcomer` was empty and now holds the position; an empty or damaged one is read as before.
A node that rejoins now counts as one that joins for the first time, so what is open of S7 holds for both alike.

**Attacked** By reading, and nothing was found. Tried were a crash between the note and its renaming, a torn note, a newcomer's disk that goes back, and an old disk from its first membership.
An entry that needs the newcomer's word lies after the place where it joined, so a sighting of that is still held against it.

**Found by** The simulator's seeds, run by a developer.
