# C1002. The documented warehouse, begun anew, kept actors that were gone

**Fixed.**

**Found by** A test of the clients and connectors from outside.

**Showed** A cluster was founded anew, and the warehouse's cursor was deleted as the node advises. The old cluster's actors stayed in the table.

**Cause** The warehouse deletes the rows of earlier rounds, and a feed without a cursor begins at round 1 again.

**Fix** A batch that finds no saved cursor first sets all rows of its type to round 0.

**Test** `WarehouseIT.begunAnewItKeepsNoActorThatIsGone`.
