# C3001. A player's own receipt was called someone else's

**Fixed.** No release had it.

**Found by** A test of the clients from outside.

**Showed** With a `subject_prefix`, the receipt that the Java client gave for a confirmed update was *invalid* over a socket or HTTP, and theirs was in Java.

**Cause** Since K906's fix, a node labels a receipt by the prefix and the `sub`. The Java client, which makes its own receipts, knew only the `sub`.

**Fix** A node's welcome tells the client its subject. The client also declines a node that names another.

**Cost** The subject's bytes in each welcome.

**Test** `WelcomeTest`.
