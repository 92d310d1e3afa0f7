# X63. `tern certs` destroyed keys without a word

**Showed** `--rotate-token-key` dropped the shared secrets from `token-keys.json`, although it says that older keys stay trusted, so a login service's tokens stopped working. With `ca.pem` missing, the command overwrote `ca.key`.

**Cause** The file was written with public keys only. An authority was founded if its certificate was missing.

**Fix** Shared secrets stay, and a file with one is its owner's alone. An authority is founded only where there is neither file.

**Test** Two cases of `RotationTest` failed before.

**Cost** None. `--retire-token-keys` still drops every key but the newest, as it says, a login service's too.

**Attacked** By reading the change only. Nothing was found.

**Found by** A reviewer who had not written the code, in [a second look](../second-look.md).
