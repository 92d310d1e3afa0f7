# C903. A silent node made its watching players leave, and join again 35 s later

**Fixed.**

**Found by** A test of the clients from outside.

**Showed** The node that held a player's socket was paused. `left` ran after 8 to 11 s, and `joined` again after 44 s.

**Cause** A lease lasts 12 s, and the client stayed on the dead socket for 45.

**Fix** That of [WP8](WP8-a-watcher-notices-a-dead-node-late.md). The last sign of life is at most 4 s old when the node freezes, and the client is at the next node 5 s later.

**Test** Those of WP8.
