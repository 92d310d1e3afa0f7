# An actor that many clients call

## The problem

An actor's header had an entry for each client of the last 20 minutes: its floor, and the outcomes above it. Every update
read and wrote them all, and each actor whose task calls it counts as a client. So the cost of an update grew with the
number of callers, and nothing bounded the header. We knew from reading the code; no workload here has enough clients.

## Options

Only the last was built. The costs are estimates from profiles, in which a read of the store takes 20 to 100 µs with its wake-ups.

| option | against it |
| --- | --- |
| Treat a task's calls, or all beyond some number, like those with an idempotency key | A record for every call, kept for 20 minutes. One hot actor would have 120 million. |
| One floor for each client and shard, so that actors could forget finished clients | The floors would have to be durable first, and go along with every actor that moves. |
| Pack the entries, and splice one in without reading the rest | Cheaper, but still unbounded. |
| Every client under a key of its own | A second write for every update, and a read for most. |
| **The first 128 in the header, and the rest under keys of their own** | Two paths. |

## The choice

`ClientTable` keeps 128 clients in the header, since going through those costs well under one read. The `ClientTableOverflow` has the rest, each
as one of the shard's memories, so expiry, the filter that spares a new client the read, handovers and backups needed
nothing new. A busy actor holds 2 MB of them decoded. An actor with few clients pays one byte.

**The trap.** Memories had all been immutable, so one that came again from another region was simply written again. A
client's record changes, and a late copy would have put an old one over it, and let a call run twice. So the key names
the generation that wrote it, the header lists the generations still stored, and a search goes from the newest back.

A host with little memory keeps fewer clients in the header, down to one. So the simulator's small hosts take the rare path
all the time: 251 seeds of 300 reached it. `ManyClientsTest` repeats 300 clients' calls through a crash and two moves.

That test also showed that the filter's hash, `Arrays.hashCode`, gives keys that differ in two bytes the same bits, and so
caused needless reads. It has a better one.

**What is left.** A returning client of an actor that has over 128, and is too quiet to stay awake, costs one read.
