# K1001. Some names are still shared between issuers

**Fixed.**

**Found by** Reading, while K906 was mended.

**Showed** Other claims than `{sub}` in a rule were not kept apart by issuer, so one login service's team `red` reached another's. And a `tern token` subject and a lone issuer's equal `sub` are one subject.

**Fix** With several login services, a rule whose key has such a claim must list the `issuers` that it trusts for it, or the node does not start. A realm may be meant to be shared, so no default is right.

A player whom a lone login service named `backend` also shared the idempotency keys of the service `backend`. Now `tern token` puts `tern:` before a subject that has one of Tern's roles, and a login service's token with such a subject is refused.
To keep keys by the kind of signer would make each retry across the upgrade a new call, as [X10](X10-a-player-uses-up-a-tasks-key.md) did. This way the operator chooses the moment, by changing the token.

**Test** `LoginKeysTest#aRuleMustSayWhichOfSeveralIssuersItTrustsForAClaim` and `#aLoneIssuersPlayerIsNotTheServiceOfTheSameName`.
