# X5. A player could foretell a task's random numbers, and others' minted keys

**Showed** From one minted key he foretold 20 of 20 rolls and keys.

**Cause** A loop drew keys and the seeds of tasks from one `SplittableRandom`, whose state follows from one draw. So did `TaskContext.random()`.

**Fix** Both are now a `SecretRandom`: SHA-256 of a seed and a count. A loop's seed is 256 bits from the system. The simulator keeps its own generator.

**Test** `RandomDrawsTest` fails without the fix. It covers the loop's generator, and not a task's own draws. The first case, run again on a real node, passed.

**Cost** One hash for every four draws. A task that is unfinished at this upgrade draws other numbers and keys after it, so if it had used any, its retry is in doubt.

**Attacked** By reading. Nothing was found. A task's seed has 64 bits.

**Found by** The reviewers of `675720e5`.
