# D430. A backup's reader missed one part of a confirmed trade

**Showed** A trade was confirmed, and a backup read a voter before it had heard the decision. `tern export --from` showed the buyer with 70 gold and the seller with 100, not 130. `tern restore-actor` would have put that state back. A whole restore was right.

**Found by** Reading every path to an actor's state for a check of its hold.

**Cause** `BackupReader` took the stored state, and the part was still in the header.

**Fix** The reader applies a hold whose ticket the coordinator has in the backup. Trades now come before letters in a header, so that it can find them.

A backup that lacks the coordinator's region cannot tell. `tern export` then names the voter, and `tern restore-actor` refuses it.

**Test** `RestoredTradesTest#aReaderFindsAHeldPartIfItsTradeWasMade` failed before.
