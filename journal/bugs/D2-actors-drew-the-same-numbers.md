# D2. Updates of different actors drew the very same random numbers

**Showed** One task called 100 players, who drew 6 to 16 different numbers among them. So it was under one idempotency key, and less often by letters or from one client.

**Cause** The seed was the sum of the call's id and the time. An id is unique only within one actor, and in a sum the next call makes up for the last millisecond.

**Fix** The seed is a hash of the actor, the call's id and the time.

**Test** `SameDrawsTest`, of which three cases failed before the fix. The first case, on three real nodes, now passes.

**Cost** One SHA-256 for a call that asks for random numbers. While two releases run, a tentative draw can differ from the verdict, as it always may.

**Attacked** By reading. Nothing was found. Queries of one actor in one millisecond drew alike, as they have no id. Their seed now has a draw of the host's too, which the last case of that test shows.

**Found by** The reviewers of `675720e5`.
