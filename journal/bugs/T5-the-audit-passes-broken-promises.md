# T5. The audit passed runs that break promises 2 and 3, and forgot crashes at a restart

**Showed** `./tern audit --quick` passed on overloaded cores, with 1,459 answers over 2 s, and a whole audit allowed one late answer in 10,000. A view that went back was only a note if any node of its
region was hurt. And a crash of a shard was never seen if its node was killed later.

**Cause** The quick audit enforces no bound of time. `mayBeFromReplacedHost` did not ask which node answered. The alarms were counters that are read at the end, and a restart resets them.

**Fix** `no-alarm` also searches the nodes' logs, which outlast restarts and cover the read-back. An old view is excused only if it came through the hurt node, or as that node's fault began or ended, or around the end of a pause:
from outside, the audit cannot see which node owned a shard. A late answer fails a whole audit unless its own caller stalled meanwhile, and those stay bounded by one in 10,000.

The quick audit runs on whatever machine there is, and a starved node is late through no fault of Tern's. So it now samples the idle time of its cores four times a second. A late answer fails it
unless its caller stalled, or less than a quarter of the cores, or less than one core, was idle in some sample while the call was open. The load average would not do: it is a minute's mean, and of the whole machine.

**Limit** On cores that are busy throughout, the quick audit still enforces no bound of time. That is so in `./tern test` on a small machine. It prints how many late answers had cores to spare.
[The check of the promises](../../tests/promises/check/README.md) holds every answer to the bound.

**Test** In `audit/check/rare.test.mjs`: "a sound node may take back a verdict only as…", which was marked as missed, and the cases of "what fails a run". The last of those was marked as missed too. With a load of 221, a run had 17,743 late answers, and none was taken to have had cores to spare.
No whole audit has been run under the new rules.

**Cost** A whole audit will fail more often while [L9](L9-late-answers-at-a-restart-and-in-a-flood.md) is open.

**Found by** The reviewers of `675720e5`.
