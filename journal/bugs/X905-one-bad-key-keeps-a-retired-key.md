# X905. One unreadable entry of a JWKS kept a retired key trusted

**Partly fixed.**

**Found by** A test of bad input and limits from outside.

**Showed** A login service published a key on the curve BP-256, and rotated its signing key. After ten fetches, tokens of the retired key still spent gold, and those of the new one got 401.

**Cause** `PublishedKeys` had the library parse the set as a whole, and took its failure for an outage. A file of `keys` was read in the same way.

**Fix** `LoginKeySet` reads each entry by itself, for both, and passes over those that it cannot use, with a warning. A published set with no usable key retires them all.
A file with only such entries is still taken for a mistake: it stops a start, and a running node keeps what it had.

**Left** By reading, an RSA key of under 2,048 bits in a file of keys still fails that whole reload, so a key that the same change retired stays trusted. That has no test yet.

**Test** `LoginKeysTest#aJwksUriIsFollowedThroughAnOutageAndARotation` and `#aKeyThatCannotBeReadIsPassedOver`.
