# A10606. A node's `max_sockets` stopped the operator's commands

**Fixed.**

**Found by** A test from outside, after public reports of other systems.

**Showed** `tern backup` refused the file of a node that served with it, in a shell that could open fewer files.

**Cause** The setting was checked against the limit of whichever process read the file.

**Fix** Only a node checks it, as it starts.

**Test** `SocketLimitTest`.
