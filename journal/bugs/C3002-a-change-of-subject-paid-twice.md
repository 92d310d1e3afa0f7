# C3002. A change of subject went unnoticed, and a call was applied twice

**Fixed.**

**Found by** A test of the clients from outside.

**Showed** An answer was lost with its connection, and the token function then gave another player's token. The client sent the call again under his keys.

**Cause** C# read no `sub` that is a number, TypeScript rounded a long one, and no client looked at the issuer.

**Fix** All three compare the issuer and every digit of the `sub`.

**Cost** A player whose token passes to another issuer needs a new client, even if the two issuers share a prefix.

**Test** "a client keeps to the subject that it was first taken for" in `scripted.test.ts`, and its namesake in the C# client.
