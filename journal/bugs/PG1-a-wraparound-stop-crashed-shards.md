# PG1. PostgreSQL's stop before a wraparound crashed shards

**Fixed.**

**Showed** With a trigger that raises that stop's SQLSTATE, 54000, none of 100 tentative updates was taken, and five shards crashed. Under a full disk all 100 were taken, and later confirmed.

**Cause** All of class 54 counted as a fault of the commit's data, which fails it for good ([X1](X1-long-key-stops-commits.md)). A key that is too long for the index has the very same code.

**Fix** A commit is blamed only if the database then takes a write that has no data. The message's text was no use, since it is translated, and the name of the server's routine may change with any version.

**Test** `PostgresStoreIT#aDatabaseThatTakesNoWriteUntilItIsVacuumedFailsNoCommitForGood`. No real wraparound was brought about.
