# W2. One idempotency key was two, over HTTP and over a socket

**Fixed.**

**Showed.** `spend(30)` under `Zoë-17` was applied once over a socket and again over HTTP. So it was with a key that ends in
a space.

**Cause.** A header's bytes were taken for characters, and encoded again. HTTP also trims a header.

**Fix.** The header is decoded strictly as UTF-8. `Request` refuses, for every door, a key that no header could carry: an
empty one, one with a control character, or one with a space at an end.

**Test.** `HttpServerTest.anIdempotencyKey…` (two tests) and `KeyTextTest.anIdempotencyKeyThatNoHeaderCouldCarryIsRefused`
failed without the fix. The script that showed it passes.

**Cost.** Those keys are refused, and so is a browser's `fetch` with `ë` in the header, which it sends in Latin-1. An HTTP
key that is not ASCII has a new id, so its retry across the upgrade from disk format 3 was a new call. Such a key is now in doubt
for the first 15 minutes, unless it is dated after the upgrade. See [X10](X10-a-player-uses-up-a-tasks-key.md), and `RenamedKeyTest`.

**Attacked.** Headers were sent that begin or end with a control character or a wide space, or hold a tab. Each was refused
or kept its id.

**Found by** The reviewers of `675720e5`.
