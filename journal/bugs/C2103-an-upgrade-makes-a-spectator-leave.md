# C2103. An upgrade made a watcher leave for good, if two presences shared their `left`

**Fixed.**

**Found by** A test of recent fixes from outside.

**Showed** Players and spectators joined by two updates and left by one. After an upgrade from disk format 6, one who still watched joined a second time, left, and never joined again.

**Cause** A lease's name in format 6 does not spell out `joined`, so `PresenceLeases` took the first presence with the same `left`. Nobody renewed the lease under that name.

**Fix** The old name is a digest of the query's id and its arguments. `PresenceLeases` computes it for each query, and takes the one that matches. It falls back on the same `left` only if the build no longer has that query.

**Test** `PresenceLeasesTest`.
