# X200. A login service's key could make an operator

**Fixed.**

**Showed** A token from a login service's key, with the role `admin` and any issuer, was an admin's. A provider's own role of that name thus ruled the cluster.
RSA keys of 1,024 bits were taken. Of one key under two `kid`s only the last worked, and the other's tokens got 401.

**Cause** All keys were in one file, with one optional issuer for all, and were indexed by thumbprint alone.

**Fix** `token_keys` holds only the keys of `tern certs`. A login service has an entry in `security.issuers`, which ties its keys to an issuer and a list of roles. [token-keys.md](../token-keys.md) has the choices.

**Test** `LoginKeysTest`. The planted bugs `X200-*` put each fault back.

**Limit** A studio whose login service signs with `token-signing.key` itself has given it the operators' key. No node can tell.

**Second fix** A file without its list of operators' keys is refused, as [X223](X223-a-rotation-listed-a-login-key.md) tells.
