# D3. Open connections followed PostgreSQL when its `synchronous_commit` was lowered

**Showed** The server went from `remote_apply` to `off`. 20 commits were confirmed, it crashed, and 13 were left.

**Cause** A session that found `remote_apply` set nothing, and so went on following the server.

**Fix** Every session sets it: to `remote_apply` if it found that, and otherwise to `on`.

**Test** `PostgresOpenConnectionsIT.aCommitIsDurableAfterTheServersOwnSettingIsLowered`, the case that first showed it. It failed without the fix.

**Cost** None.

**Attacked** By reading only. Nothing was found.

**Found by** The reviewers of `675720e5`.
