# R910. A promotion onto store-only nodes gave up the old site, and then could not start

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** The holder's store node had `roles = ["store"]` and no `host.apps`. The takeover passed, and the promoted region's hosts then refused their empty build.

**Cause** A promoted region's hosts run in the holder's store nodes, and nothing had checked the build of a node that is no host.

**Fix** A node that holds a guest store judges its build and its heap as a host would, and `tern status` names one that fails. `tern promote` asks the leader of the standby's first group before it powers anything off, and is refused if that one fails.
Any other that fails goes on as a store node of the promoted region. The standby still counts as ready: to say otherwise would refuse marked updates, which it does keep safe.

**Test** `StoreOnlyHolderIT`.
