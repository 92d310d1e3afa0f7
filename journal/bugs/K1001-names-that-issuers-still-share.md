# K1001. Some names are still shared between issuers

**Partly fixed.**

**Found by** Reading, while K906 was mended.

**Showed** Other claims than `{sub}` in a rule were not kept apart by issuer, so one login service's team `red` reached another's. And a `tern token` subject and a lone issuer's equal `sub` are one subject.

**Fix** With several login services, a rule whose key has such a claim must list the `issuers` that it trusts for it, or the node does not start. A realm may be meant to be shared, so no default is right.

**Left** A player whom a lone login service names `backend` shares the idempotency keys of the service `backend`. A `subject_prefix` parts them.
We weighed keeping keys by the kind of signer. A subject is hashed into every stored id, so that would make each retry across the upgrade a new call, as [X10](X10-a-player-uses-up-a-tasks-key.md) did. It was not built.

**Test** `LoginKeysTest#aRuleMustSayWhichOfSeveralIssuersItTrustsForAClaim`. `#aLoneIssuersPlayerIsNotTheServiceOfTheSameName` is expected to fail.
