# The shard: one commit a loop, and actors that rest as bytes

## One request for all of a loop's shards

A wake-up with a read and a write costs about 38 µs here, and one more message in it 0.2 µs
([transport.md](transport.md)). A host holds hundreds of shards, so a commit for each shard would be a message
for each update. Instead a `Lane` packs every shard's batch and fence check for one store group into one
request, at most one each commit interval, with eight in flight. The interval stretches to a quarter of the
commit time, and a failure stops new requests, so a slow store gets fewer requests and never more.

## Idle actors are bytes

Forty million live actors as objects would be several objects each, replaced on every update, and each
replacement would live long enough to be copied by the collector and then die in the old generation. An idle
actor is instead plain bytes, overwritten in place: at first one array each, and now chained blocks
([tail-latency.md](tail-latency.md) says why). A call decodes it, runs, and
encodes it; an actor over 16 KB stays decoded for two seconds. The encoded form doubles as the checkpoint for
an update that throws, so updates that succeed pay for no defensive copy.

## Ids

A record for each call, kept 15 minutes, is 135 million records for one region of the hot lobby. The Java
client instead numbers its calls and sends a *floor*, below which outcomes may be forgotten.

The floor is for each actor, not for each client. With one floor for the client, a single call stuck behind a
partition for two seconds would pin 200,000 outcomes in a hot actor's header. It also lets the floor live in
the actor's own record, so it moves with a handover and needs no second write.

Idempotency keys have no floor, so each has its own key in the store, with a Bloom filter to spare new ids the
read. Expiry runs on the shard's own clock, which counts only monotonic time and is saved every 30 s: a wall
clock stepped forward would otherwise forget outcomes early, and a retry would be applied twice.

## A failed turn gives up the shard

An exception in the runtime, halfway through a turn, may leave memory ahead of the open batch. Rather than
reason about each case, the host drops the shard and fences it again. That costs a quarter of a second on one
shard and can never give a wrong answer. The simulator treats it as a failure, so it cannot hide a bug.
