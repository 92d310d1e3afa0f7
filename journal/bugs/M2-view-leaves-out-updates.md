# M2. While a spilled journal drained, the view left out updates from the middle of its queue

**Showed** A cut-off region had accepted 200 updates, and its journal had spilled. After healing, with a disk that took up to a second
for a read, its view counted 169 for a time.

**Cause** A rebase took its prefix when it began, but chose its first batch only when it came to apply one. If a push was shown in between,
it began later in the journal, on the older prefix. A rebase on demand also took over when it had stopped at a spilled batch.

**Fix** A `Rebase` goes by position: from where its own prefix ends, one update at a time, to the last one accepted. It becomes the view only
there, and checks that each batch holds the next position. One that the shown prefix has passed is dropped, since a new one has less to do.
So no rebase keeps resolved batches in memory any longer.

**Test** `BacklogAtCopiesTest#everyViewHasAllTheRegionsUpdatesWhileASpilledJournalDrainsFromASlowDisk`, the case that first showed it. It failed before, and passes now.

**Cost** A view that is rebased more slowly than its backlog is confirmed stays on its old prefix until the backlog is short. It says so in `staleMs`.

**Attacked** By reading: pushes, restores, spills and open batches at each point of a rebase. No position is skipped or repeated. But an update that the host cannot run was passed over, as it had been before: [M32](M32-view-skips-what-its-host-cannot-run.md).

**Found by** The reviewers of `675720e5`.
