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
