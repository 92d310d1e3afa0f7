# The caller

One class serves the Java client, the HTTP gateway and tasks, so the simulator tests all their retries.
These decisions came from arithmetic on the workloads, not from trials of both sides.

## No timer for each call

At 400,000 calls a second, a timeout each is 800,000 operations a second on the loop's heap of timers,
nearly all cancelled. Every call has the same deadline, so the oldest expires first: one tick of 25 ms
walks the table from its old end, and stops when nothing is open. The price is a deadline and a backoff
that are up to 25 ms late, which is why the default deadline is 1.9 s.

## Refused or in doubt

The first sketch counted attempts sent and refusals heard, and said "refused" if they were equal. A
repeated reply would have spoiled the count. Now only the refusal of the attempt in flight counts, and
any attempt that ends without one marks the call for good. This errs towards "in doubt".

## Tracking millions of tentative updates

A lobby cut off for a minute leaves 9 million updates open in a region. Each is one slot in a ring indexed
by its number, holding just the listener; the request is dropped at the tentative answer. Overdue verdicts
are asked for by range, once for each actor. Named ids form no range and are asked after one by one, which
suits the rates of HTTP and tasks but not a lobby's.

The gateway stops tracking at its deadline. With a numbered id its floor would then pass an update that
has no verdict, and the receipt would read as confirmed. So `callOnce` always uses a named id.

## Retries that do not multiply overload

Three retries turn twice the load into eight times. Retries of "overloaded" draw on a budget that earns one
for every ten calls. In `CallerTest`, 5,000 calls to a host that refuses everything make at most 5,650
attempts. Workload files prescribe their retries, so `withRetries` turns the budget off.

## The backlog of an outage

A workload of our own cut the power of a whole region for 15 s, and the run was void: the load generator fell up to 0.55 s behind. A profile showed that
the cause was the client, and so would hurt a game server too. Every 25 ms it went through all its open calls, once for timeouts and once for retries, and when the
region returned it sent them all again in one turn. With the workload's retries a call stays open for 11 s, so one client had 100,000 to 300,000 of them.

The runs are of `peak.toml` cut to two regions, one each, on a machine that was also compiling. A run is void if under 99% of a window's calls leave within 50 ms.

| the client | calls/s in the lost region | the generator's longest lag | void |
| --- | --- | --- | --- |
| as it was | 13,000 | 553 ms | yes, at 94.7% |
| with attempts listed by host, retries queued by time, and both sent in slices | 13,000 | 67 ms | no |
| the same | 33,000 | 228 ms, and 373 under a profiler | yes, at 98.3 and 92.5% |
| with the search for moved calls in slices too, 1 ms apart | 33,000 | 57 ms | no |
| the same with no pause between slices (kept) | 33,000 | 71 ms | no |

The last two rows also let a generator that is behind make 50 ms of its calls in a turn, where it made 10. The pause between slices went because it slowed
an ordinary burst of 20,000 updates, which a test noticed. Both of those runs still missed the latency target in the region's first ten seconds after its
recovery, with 98.9% of guild calls on time, since every actor was cold.
