# S170. A warning of PostgreSQL at login stopped its region

**Showed** After an upgrade of the C library, PostgreSQL greets each session with a warning about collations. The region then served nothing. No answer was wrong.

**Found by** a tester, on real processes.

**Cause** A warning is all that tells of a commit whose wait was cancelled, so any warning fails a commit. Those of the login were still on the connection.

**Fix** They are cleared once the connection is set up.

**Test** `PostgresOpenConnectionsIT#aWarningAtLoginIsNotTakenForOneOfACommit` fails without the fix. The script that found it passed afterwards.

**Cost** None.

**Attacked on real processes** Each login was greeted with the warning about collations, and the role also had an unknown text search configuration and `client_min_messages = debug5`. The database was restarted, and its sessions were ended twice. The region served again each time, and held every update once.
