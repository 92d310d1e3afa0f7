# S170. A warning of PostgreSQL at login stopped its region

**Showed** After an upgrade of the C library, PostgreSQL greets each session with a warning about collations. The region then served nothing. No answer was wrong.

**Found by** a tester, on real processes.

**Cause** A warning is all that tells of a commit whose wait was cancelled, so any warning fails a commit. Those of the login were still on the connection.

**Fix** They are cleared once the connection is set up.

**Test** `PostgresOpenConnectionsIT#aWarningAtLoginIsNotTakenForOneOfACommit` fails without the fix.

**Cost** None.
