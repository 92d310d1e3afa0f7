# X905. One unreadable entry of a JWKS kept a retired key trusted

**Fixed.**

**Found by** A test of bad input and limits from outside.

**Showed** A login service published a key on the curve BP-256, and rotated its signing key. After ten fetches, tokens of the retired key still spent gold, and those of the new one got 401.

**Cause** `PublishedKeys` had the library parse the set as a whole, and took its failure for an outage. A file of `keys` was read in the same way.

**Fix** `LoginKeySet` reads each entry by itself, for both, and passes over those that it cannot use, with a warning. A published set with no usable key retires them all.
A weak key in a file, or a mistake in any other file of keys, still failed a whole reload. Now a running node leaves out each key that will not do, and takes up the rest (`TokenKeys.readAgain`).
Only a file that is no JWKS at all keeps its own earlier keys, since it may be half written. Any such mistake still stops a start.

**Test** `LoginKeysTest#aJwksUriIsFollowedThroughAnOutageAndARotation` and `#aKeyThatCannotBeReadIsPassedOver`, and `#aRetiredKeyStopsWorkingWhateverElseIsWrong`.
