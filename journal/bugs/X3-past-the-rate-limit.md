# X3. A player got past `subject_calls` in three ways

**Showed.** 928 calls a second by spelling one token in many ways, 52 MiB a second in small TLS records, and 10 MiB a second in chunked bodies. The limits were 60 calls and 240 KiB.

**Cause.** Each charge was a guess that was never corrected. A request whose token was not in the cache was a stranger's, even once it had proved good. Bytes were rounded down at each read.
A chunked body counted as 16 KiB.

**Fix.** A request whose subject or size its headers do not tell is charged to its subject once both are known, and is refused if that subject is in debt. A chunked body with no good token is charged
to its address. A stream carries its odd bytes over to the next read.

**Test.** `ClientThrottleTest`, and in `RateLimitsIT`, `aPlayerGetsOneShareWithAnyNumberOfTokens` and `aBodyOfUnknownLengthIsChargedForAllItsBytes`. All fail without the fix.
The first case, rerun: 55 calls a second, and 366 KiB a second by either trick, the same as with none.

**Cost.** The bytes of small messages now count, as the documents always said: one of 200 bytes costs 1.05 calls. A chunked request costs two calls and its bytes, where it cost five.

**Attacked.** A request that is answered before its end was read on without limit, and uncharged: [X20](X20-endless-requests.md).

**Found by** The reviewers of `675720e5`.
