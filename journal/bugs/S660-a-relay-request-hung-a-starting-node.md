# S660. A node that was asked to relay while it started never finished starting

Found by starting five regions of three nodes on two busy cores. Two starts of three hung, and one of those was traced.

`Transport.accept` held the transport's lock while it waited for the accepting thread to open the HTTP port. That thread already served the nodes' port.
Slow nodes look silent, so another region asked it to relay, and it waited for the same lock in `relayEndpoint`.

The lock now covers only the making of that thread. `OpeningPortsTest` hung before the change.
