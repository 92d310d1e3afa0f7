# C2102. A rule could not trust tokens that have no `iss`

**Fixed.**

**Found by** A test of recent fixes from outside.

**Showed** With `""` in a rule's `issuers`, the node did not start: "expected some text in quotes".

**Cause** `SecurityConfig` read the list as it reads `methods`, where an empty text is a mistake.

**Fix** `issuers` accepts `""`. Blanks, and values that are not text, are still refused.

**Test** `LoginKeysTest#aRuleCanTrustTokensThatNameNoIssuer`.
