# Disks that rot, fill and fail

## The problem

A script flipped one bit in a table on each of two replicas, and then replaced the third disk. A leader verifies its snapshot before sending
it, so each survivor in turn found its bit and set its whole replica aside. The status advised declaring them gone, which gave an empty group,
and once that had "caught up" both folders were deleted. Every byte of the data had existed on one disk or the other.

A second script filled one node's disk. The node lived, so it was never replaced. Its replica could not open, so it answered nobody, and
the next member to restart waited for it for ever.

## Mending a snapshot

| option | why, or why not |
| --- | --- |
| Fetch the damaged block from another member | No member has it. Each folds and merges at its own moments, on purpose, so no two have the same files. Making them the same would put every member's disk to work at once. |
| Fetch the damaged range of keys | The members' snapshots are at different entries, and an append cannot be applied twice. It needs a common entry, the log up to it, and a protocol between replicas none of which may be able to serve. |
| Set aside only the damaged file | What is left would answer that keys do not exist. |
| **Parity beside each file** | It needs no other member and no protocol, and it also serves a group of one. It does nothing for a file that is lost whole, which the other members remain for. |

Only the last was built; the others were ruled out by reasoning. The parity is one XOR block for each 64, dealt so that neighbouring
blocks are in different stripes, with a checksum for each block to say which is lost. Reed-Solomon would bear more, at the price of a library
and of CPU on every snapshot, against a fault that the replicas already cover.

It is computed in the pass that already took each new file's checksum. CPU time for a 32 MiB file in the page cache, on a busy machine, once warm:

| | ms |
| --- | --- |
| the checksum alone, as before | 5 to 7 |
| with parity, XORed a byte at a time | 56 to 73 |
| with parity, eight bytes at a time | 7 to 11 |
| a scrub of that file, past the cache | 15 to 33 |

We had guessed that the compiler would make the loop over bytes as fast. The parity of that file is 557,064 bytes. It is not fsynced, since
it can be made again: after a power cut the newest files may be without it until the first scrub, a minute after the start.

Parity can fail too, and at first the whole replica was then set aside. Seed 3620 did that to a group's last copy, whose tables and log were sound.
Now the replica first tries to take a new snapshot of its own tables, before JRaft starts, since JRaft takes none unless an entry was applied since
the last. Tables that are behind the old snapshot are brought up to it from the log, and every file is verified, because the tables share most of theirs with the
snapshot. The old manifest must be readable, for it says where the log carries on from.

## Scrubbing

The scrubber reads with `O_DIRECT`. Through the page cache it would check memory and not the disk, and push out what callers need. It rests
after each 256 KiB. Only a table that is in no snapshot yet is read in one go, by RocksDB and through the cache, with the rest taken afterwards. We have not measured
what a scrub does to the latency of calls.

What it cannot mend in place needs the replica closed, and a replica that has closed needs both others to come back. With one member down,
rebuilding at once would turn one bad block that nobody reads into a group with no leader. So it waits until the others are sound.

## Last copies

We went through every deletion, and four could take a last copy.

- **What was set aside** went once the replica had caught up, with whatever group there then was. Comparing positions does not help: any new
  leader's term is higher. Our first rule deleted only what the replica provably held again, which would have kept every log whose last entries
  were never committed. Since an accepted loss [moves the term to the next billion](identity.md), the rule is now: delete unless a loss was
  accepted since, and then only with that proof. **A replaced replica** is likewise kept if a loss was accepted since its last entry.
- **Tables that were ahead of their log** were deleted, though they may be all that is left of those entries.
- **A new snapshot** took its files' checksums as they were, rotten or not, and the old snapshot and log went on the strength of it.
- **The end of a log.** Damage there looks just like a write torn by a crash, and was cut off without a word. Treating every torn write as damage would
  have a group wait for an operator after an ordinary power cut. A marker after each batch would cost every commit a write. So the log notes how far it is
  synced once a second and when it closes, with no fsync. Entries from the last second before a crash, or the last half minute before a
  power cut, can still be mistaken if they also rot.

## Tables that are ahead of their snapshot

JRaft gives a snapshot its index first, and the tables are saved afterwards, while entries go on being applied. A replica that loads them skips the entries that
they already hold. That is sound only while those indexes cannot go to other entries, and after an accepted loss they can. A test showed two replicas
with different states at the same index.

To stop applying during the save would hold up every commit for a fold. To stop the replica that would skip is safe, but it may have the only copy. So a replica
that opens with such a snapshot, and a log that lacks those entries, moves the snapshot up to the last of them. They were committed, so it then counts
as having them, and they are not even lost. For that it must know their term and members. So a snapshot during which either changed is thrown away, and taken again 5 s later.

## A disk that takes no writes

The guard needs from each member only its term and the end of its log. A replica that cannot open says what it last knew, or what it can read, as
it would after a restart, so the guard's argument is unchanged. If its log is the longest the group waits, as it must. We thought of having it report that log as
lost instead. That is unsafe: with the other two counted as sound, one old disk among them would lose the entry.

A node that has been relieved of its replicas holds none, and so would look to the planner like the best place for the next. So each node tries a small write every 5 s,
and after losing a failing replica takes none for `store.replace_after_s`.
