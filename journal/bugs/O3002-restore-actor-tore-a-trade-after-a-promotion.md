# O3002. `restore-actor` tore a trade after a promotion

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** An actor traded after its region's promotion, and was then given its state from the old site's disks. The command did not ask, and gold was made.

**Cause** A trade counted as later only by its version, and versions are used again after a promotion or a restore.

**Fix** A state bears the era in which it was read. Across eras, any recorded trade of the actor has the restore refused. The command also refuses if the backup records one, which may have been given up.

**Cost** It asks for `--accept-data-loss` even if the trade came before the backup, or another region was promoted. A state that a program has kept says nothing of its own trades, so only the present actor's are checked then.

**Test** `GivenUpSiteTest#oneActorIsNotPutBackPastATradeWhoseVersionTheOldSiteHadUsed`.
