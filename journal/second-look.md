# A second look: the directory, shared actors' tasks, rotation and the doors

Three areas had never been read for bugs. Each was read against [the promises](../docs/promises.md), and a secured cluster was attacked afresh. Every suspicion that is called a bug below was shown by a test, unless its page says otherwise.

| area | found | held, by reading |
| --- | --- | --- |
| The directory's replication | [G60](bugs/G60-old-disks-run-a-second-directory.md), [G61](bugs/G61-a-second-directory-runs-on.md), [G62](bugs/G62-a-lost-topology-stops-all-deployments.md) | Claims and topologies are decided only in the log. Hints create nothing. A claim that lands after its region has left goes to the heir. Members change one at a time. |
| Tasks of multi-instance actors | [X60](bugs/X60-a-player-skips-a-tasks-charge.md), [W60](bugs/W60-a-tasks-version-is-not-remembered.md), [W61](bugs/W61-a-secured-gateway-sent-tasks-abroad.md) | A task's records keep clear of its sequencer's keys, and move with it. A track gives no verdict on an open task. A tentative answer is replayed, and its update repeated in its own region. |
| Rotation | [X61](bugs/X61-a-retired-key-stayed-trusted.md), [X62](bugs/X62-replacing-the-authority-cut-nodes-off.md), [X63](bugs/X63-tern-certs-destroyed-keys.md) | A cached token lapses with its key. A certificate and its key are taken only as a pair. |
| Three older suspicions | All were true: see [X15](bugs/X15-connections-fail-replicas.md), [L40](bugs/L40-waiting-queues-stop-all-shared-actors.md) and [D21](bugs/D21-old-build-with-the-same-schema.md). | |

## The attack

Two secured regions of two real nodes each ran the sample. None of this got through, and no node logged an error:

- eight forged tokens, such as `alg: none`, the public keys as a secret, a key in the header, and edited claims;
- 17 paths, most of them disguised with dots, slashes or escapes, as a stranger, a player and an observer;
- other spellings of a key, another's name, repeated fields, huge numbers, deep nesting, and a move of a shared actor;
- seven kinds of request smuggling, foreign origins, a second `hello`, made-up marks and receipts, and noise at Tern's port;
- 2,000 calls at once on one socket, of which 467 were answered in 6.3 s.

A watch ended when its token expired, and when its key was retired.

## Not shown, or not reached

- Nothing warns before certificates expire. Those of one `tern certs` all do so together, and open connections hide it until they break.
- By reading, a region that is declared lost but still runs goes on offering nodes to the directory, under a name that its successor may have.
- By reading, a Java client that connects as a `service` keeps its freedom from rate limits if it renews its token without that role.
- A task's own queries are held to no version, so after a `latest` read or a move it may be shown an older view. No promise covers that.
- Tern's port was attacked with forged calls only in the simulator. No flood from many addresses, no browser and no PostgreSQL was tried.
