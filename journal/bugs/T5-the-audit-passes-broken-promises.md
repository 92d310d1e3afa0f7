# T5. The audit passes runs that break promises 2 and 3, and forgets crashes at a restart

**Shows** `./tern audit --quick` passed on overloaded cores, with 1,459 answers over 2 s. By reading, a view that goes back is only a note if any node of its
region is hurt. And a crash of a shard is never seen if its node is killed later.

**Cause** The quick audit enforces no bound of time. `mayBeFromReplacedHost` does not ask which node answered. The alarms are counters that are read at the end,
and a restart resets them.

**Fix** Not tried yet. Search the nodes' logs for alarms, and excuse an old view only if the shard's owner was the hurt node.

**Test** A case in `audit/check/rare.test.mjs` is marked with `expectedToMiss`: a sound node takes back a verdict while another is isolated, and the checker
only notes it. No case shows the missing bound of time or the forgotten crashes.
[The check of the promises](../../audit/promises/check/README.md) judges those promises by rules of its own.
