# KN11. In an unsecured cluster anyone who reaches Tern's port can pose as a node

**Open.**

**Found by** A reading of the project's own records.

**Showed** In an unsecured cluster anyone who reaches Tern's port can pose as a node, and a relay dials any address that a node names; a relay also sees all that passes.

**Takes** operator: an open cluster's port is exposed. **Evidence** reading.

**Left to try** TLS from end to end through relays (not built).

**Test** None, for no promise is broken. [Nodes are trusted](../../docs/promises.md#the-fault-model), and an unsecured cluster has no credential by which a test could tell a node from an impostor. What a relay can read stays until there is a second layer of TLS for a case to use.
