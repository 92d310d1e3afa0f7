# T1. One letter that waits for a monitor ends every node, and again after a restart

**Shows** With `host.run_limit_ms = 3000`, one such letter ended all three nodes, and again when they were started. With the default of 400 it ended two, in one
run of three on very busy cores.

**Cause** The quarantine is told only some time after the run's limit, but the shard moves after 840 ms of silence. So the heir runs the letter before its ban
is stored.

**Fix** Not tried yet. Have a node note the actor and method in its own folder before it exits, and ban them at its next start. Tell the quarantine once a run
has been blocked for 400 ms, whatever the limit.

**Test** `./tern bugs T1`.
