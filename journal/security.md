# Security: judged at the door, and what TLS costs

[docs/security.md](../docs/security.md) says what there is. This says why.

## Where a call is judged

An identity could travel with each call to its actor, or be used up where the call enters. Carrying it would put
bytes in every forwarded call and journal entry, and would keep watchers from sharing one evaluation of a query.
So a call is judged once: by a `Visit` on Tern's port, or a `GuardedCaller` at a gateway. Hosts, copies and the store
are unchanged, and an open cluster with no interceptor passes a client's bytes through unread. The price is that a
secured call is decoded twice, and that actors cannot see who called. Only this design was built.

A `Visit` knows the few messages that a client may send, and drops the connection at any other. HTTP likewise wants
an operator's role for any path that it does not list. A feature that forgets about security is therefore closed.

A stopped call is `invalid` and not `rejected`, because a rejection promises that the id will never be applied, and
the door remembers nothing. Even so there was a wrong answer in the first design: an attempt commits, its answer is
lost, the token expires, and the retry is told "not applied". The caller now reports that as in doubt.

## Whose ids

Clients pick their ids, so one could repeat another's, read its outcome, or have its open updates declared lost.

| option | why not |
| --- | --- |
| XOR the id with a mask made from the subject | Anyone can compute both masks. |
| a secret permutation | Every node needs the secret for ever: a new one would apply retries twice. |
| some bits of the id name the subject | Too few to resist a chosen name, and too few left to keep ids unique. |
| **hash the id with the subject** | Chosen. It needs no secret. A connection keeps a small map back, for pushed verdicts. |

Hashing alone made another's receipt read as "lost", since it is looked for under an id that was never used. That
is safe, but untrue. So receipts end in a label of their subject, and a stranger's gets 403.

## What TLS costs

`players.toml` at scale 1, which is 100,000 calls a second, at `3caee71`. Secured means TLS on every connection,
Raft included, and tokens. Each round ran all three, in another order, on 16 cores of a machine whose other 16 were busy.

| calls a server CPU-second | round 1 | round 2 | round 3 | mean | p99, ms |
| --- | --- | --- | --- | --- | --- |
| open | 70,462 | 54,847 | 53,516 | 59,608 | 8.4, 9.7, 9.0 |
| secured, the JDK's engine | 57,840 | 66,231 | 56,682 | 60,251 | 9.0, 9.0, 9.5 |
| secured, BoringSSL (netty-tcnative) | 52,340 | 59,001 | 56,394 | 55,912 | 9.7, 9.3, 13.4 |

BoringSSL's third run missed the workload's rules; the other eight passed. The neighbours moved the open figure by
a quarter, which hides the cost. A share within one run suffers less from that, so each engine was also profiled
once, on the busy cores, over 30 s (async-profiler, the compiler's threads left out; both runs were too late to pass):

| share of the nodes' CPU | TLS | screening calls |
| --- | --- | --- |
| the JDK's engine | 6.4% | 2.3% |
| BoringSSL | 7.8% | 1.7% |

That suggested 9%, which was too hopeful. On a quiet machine of 32 cores, at scale 4 and on `49f0409`, open and secured runs took turns,
and all six passed:

| | calls a server CPU-second | p99, ms |
| --- | --- | --- |
| open | 113,020, 116,827, 117,192 | 15.1, 13.2, 13.3 |
| secured | 91,852, 95,530, 98,300 | 16.5, 15.3, 14.8 |

So **a secured cluster does 18% fewer calls for its CPU**, and takes about 1 ms longer. We did not profile those runs. The guess was that BoringSSL would win clearly. It was behind in every round, so the native library was taken
out again. Netty still uses it if its jar is on the class path, which may pay for large states or many new connections;
neither was measured, nor was HTTPS. Handshakes run on two threads of their own, off the event loops.

Reconnecting now takes a handshake, so `failover.toml` was run once secured (`6594fee`, scale 0.01, busy cores). It passed,
and the longest wait through a pause, a kill, a power loss and a rolling restart was 983 ms.

Development tokens are RSA, whose signatures are the cheapest to check, and a node remembers the tokens that it has verified.

## One client's share

Fixed quotas for each address would throttle a load generator or a proxy, and do nothing on loopback, where all
clients have one address. So nobody is limited until a bound is reached, and then whoever holds most loses connections
(`ConnectionLimiter`, `SlowClientBuffers`). The old rule, to refuse newcomers, let idlers lock everyone out, and 32 half-sent bodies could
hold the whole budget for requests.

The unit tests passed, and then a script killed a real node with a 512 MiB heap twice:

| attack | what was not counted | fix |
| --- | --- | --- |
| 1,000 bodies of 1.9 MB, unfinished | A dropped connection kept its buffer until a later task, and one turn dropped hundreds. Each buffer also took a whole 4 MiB region. | Let go at the close itself, and keep a body in its pieces. |
| 200 connections asking 50 times for 3.6 MB, and reading nothing | Responses for a closed connection gave back their budget, but stayed in its queue. | Empty the queue at the close. |

After that the node outlived both, and 10,000 idle connections on either port, and 1.5 million pipelined requests.
Other callers were served during the idle connections and the unfinished bodies. During the floods of real requests they
were refused or in doubt, for over 3 s: an open cluster has no subjects by which to share a host's time.

A later review killed the same node again, with 20 WebSockets that each asked 500 times for 3.6 MB ([bugs.md](bugs.md)).
After the fix it lived through that, and through 200 HTTP connections that asked 50 times. The slowest of a bystander's
first four calls took 0.31 s and 0.88 s, in one run each on a busy machine. Before the fix, the second flood had held one for 1.82 s.

**The 2 s bound does not hold under every flood.** One loop was sent pipelined queries as fast as it would read them,
for 12 s, while a bystander made one call at a time, each on a new connection. One run each, on a busy machine:

| flooding connections | result of each query | the bystander's slowest answer |
| --- | --- | --- |
| 20 | empty | 0.22 s |
| 200 | empty | 0.54 s |
| 200 | 3.6 MB | 1.74 s |
| 1,000 | empty | 2.33 s; 1 of 29 took over 2 s |
| 1,000 | 3.6 MB | 3.03 s; 1 of 16 took over 2 s |

By the code, a turn reads 64 requests or more from every such connection, and a newcomer needs several turns. It is not fixed.
