# Ownership: the record is the authority, and the highest generation wins

## The problem

One activation worldwide, a confirmed write with no trip between regions, and no state in which an actor is
"probably" here. These choices were settled by working through crashes and late messages on paper, and then
checked by the simulator; they have no timings, because the rejected options are wrong or only more complex.

## Choices

**A login pulls, rather than being forwarded with a request to move.** Forwarding the login and moving
afterwards answers as soon (one round trip), but the session's next calls race the move and pay further trips.
A pull brings the actor in the same round trip, and the login runs at its new home.

**A pull names a generation.** The first sketch did not. A repeated pull from Oregon, delayed past a later
move to Sydney, would have dragged the actor back: harmless to safety, but exactly the ping-pong to avoid.

**An owner only gives up an actor to a region that it hears both ways.** With a one-way cut, the pull arrives
and the handover cannot, and the actor would be unavailable to its own region until the link healed.

**Redirects, not chains.** A region with only a pointer tells the caller's region, which tries again. A chain
would save up to half a round trip once, but nobody would learn, and a reply would need a route back.

**Leaving needs no drain in the other regions.** The starting design has every region durably stop handing
actors to the leaver before it seals, so a cut-off bystander blocks the leave. Generations make that step
unnecessary. A sealed shard ignores a handover; the sender keeps it, and sends it to the heir once the topology
says *left*. If the leaver had taken it after all, the heir already holds a later generation and only
acknowledges. A copy's batches are deduplicated by position in the same way. The price: an actor caught in
flight at the moment of sealing is unavailable until the leave ends.

**The heir gets every pointer, even those that point at the heir.** Skipping them looked free. But a pointer
can be raised by a hint before the heir has the actor, and an heir with no record takes a first-generation
claim of the leaver for unused, and creates the actor afresh: a fork.

**An equal generation is accepted unless the actor is resident.** The first sketch also required the hint to
name this region. An heir whose topology lagged would then have acknowledged a handover and dropped it.
