# D903. The feed says `caughtUp` with half of a confirmed trade

**Fixed.**

**Found by** A test of the commands for data from outside. The cause is from reading.

**Class** wrong answer. **Takes** plain use, on the default link of 70 ms. The consumer asks in the voter's region.

**Promise** changes.md, "A batch with `caughtUp` completes all that was confirmed before you asked for it"; trades.md, "Never seen in part".

**Expected** 2,000 gold in the two wallets. **Got** 1,999, with the payer's part only. The other part comes in a later batch, so a job with `--until-caught-up` ends torn.

**Cause** a change is listed only when the version rises (`ownership/OwnedActor.java`), and a hold is saved at the same version (`trade/TradeParticipant.java`).

**Fix** An actor is listed when it is saved with a hold, and when a consumer begins while it has one. The feed then waits for the hold's end. That costs an entry for each hold. An actor that is locked by a trade with an absent region holds up the later changes of its shard.

**Test** `FeedOfTradesTest`.
