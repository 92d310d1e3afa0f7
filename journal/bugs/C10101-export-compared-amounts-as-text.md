# C10101. `tern export --where` compared amounts as text

**Fixed.**

**Found by** A test of the clients and connectors from outside.

**Showed** `credit>1000` on a `BigDecimal` gave wallets of 2, 9 and 999, and exited with 0. Durations and times with an offset did the same.

**Cause** The command saw only JSON, in which all those are strings.

**Fix** The conditions are judged where the type is known: in the node, or with the jar that reads a backup (`StateFilter`, `ValueOrder`). A value that is not of the field's type is an error, and so is an order of periods or constants.

**Cost** A node parses each state's JSON once more while an export has conditions, and sends only those that match.

**Test** `StateFilterTest`.
