# Bugs

Each has a test that failed before its fix. A seed reproduces a bug only on the code that had it.

| found by | what went wrong | fix | test |
| --- | --- | --- | --- |
| seeds 128 and 1500 of the first 1,500 | A region could never finish leaving. It had won the claim of a multi-instance actor without hearing so, and had journaled updates for it. Its sealed shard would not create the actor, its heir could not until it had left, and it could not leave until the journal drained. | A sealed shard creates an actor that its own journal waits for, and hands it over in the same batch. | `RegressionTest` |
| reading the rule for old receipts | After 19 minutes of partition, an update lost in a crash ended in doubt instead of rejected, because its age was judged by the client's oldest open update. By the code, its receipt would then have read as confirmed once the client's floor passed it. | A copy never forgets a client that has an update queued, and so knows that a later number is lost. A verdict of "in doubt" is stored. | `RetentionTest` |

## Known, and not fixed

- A numbered receipt whose client has taken the verdict and moved on answers for 19 minutes from its
  issue, not for 15 from its verdict. That falls short after a partition of over 4 minutes. The answer is
  then "expired", never a wrong verdict. Receipts from HTTP or with an idempotency key are not affected.
