# X62. Replacing the authority as the documents say cut off clients, commands and nodes

**Showed** With both authorities in `ca.pem`, `tern certs` named the first as the issuer and signed with the other's key, and no node took the result. A node took up a certificate that its own authorities did not vouch for, which would fail every new connection.
By reading, a running Java client never read its `ca.pem` again, and `--authority` trusted only the first in the file.

**Cause** Each took the file for one certificate, or for one that never changes.

**Fix** `tern certs` issues under the certificate that belongs to its key. A node checks its own certificate against its authorities, and otherwise keeps what it had. A Java client looks at its file for each new connection, and the commands trust all that it holds.

**Test** Two cases of `RotationTest` failed before. Its case for the client, and `CredentialsTest`, test new code. The authority of a secured cluster of four real nodes was then replaced, and two were killed and rejoined.

**Cost** A node does not start on a certificate that its own `authority` does not vouch for, or that is not valid yet. So it also goes on trusting an old authority until it has a certificate of the new.

**Attacked** By reading the change only. Nothing was found.

**Found by** A reviewer who had not written the code, in [a second look](../second-look.md).
