# X223. A rotation could list a login service's key as an operator's

**Fixed.**

**Showed** An old `token-keys.json` had one key, a login service's, of the form that `tern certs` makes. `tern certs` added a key of its own, and listed both as operators' keys for good.

**Cause** It judged the old file as a node must, by the key's form, though it has the signing key beside it.

**Fix** A rotation lists a key only if it was listed, or is the one that signs. Nodes refuse the file until the other is moved to `security.issuers`.

**Test** `LoginKeysTest#aRotationDoesNotListAKeyWhosePrivateHalfItNeverHad` failed before. The planted bug `X223-any-old-key-listed` puts it back.

**Second fix** A node took such a file's only key for the operators' until `tern certs` rewrote it. Now it refuses every file without the list. `LoginKeysTest#norDoesSuchAKeyMakeAnAdminBeforeARotation` was expected to fail before.
