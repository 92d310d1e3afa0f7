# X907. A run of up to 256 updates counted as one call against a player's rate

**Fixed.**

**Found by** A test of limits and tokens from outside.

**Showed** The unchanged Java client, with a player's token, had 75,500 updates of a multi-instance actor confirmed in 11 s. The limit was 60 a second.

**Cause** `ClientPeer` charged for each message, and a run is one.

**Fix** Each call of a run is charged as if it had come alone. If the client is dropped in the middle of a run, the calls that it has paid for still run. To drop the run whole would starve a client that retries it.

**Cost** A player's messages are decoded once more, before they are charged.

**Test** `RateLimitsIT#alsoWhenItsUpdatesTravelAsRuns`.
