# K1001. Some names are still shared between issuers

**Open.**

**Found by** Reading, while K906 was mended.

**Showed** A `tern token` subject and a lone issuer's equal `sub` are one subject, so a player whom the login service names `backend` shares that service's idempotency keys. `subject_prefix` parts them. Other claims than `{sub}` in a rule are kept apart only if the rule has `{iss}` too.

**Left to try** Keep keys and receipts by issuer, and have a rule with such a claim name its issuer.

**Test** None.
