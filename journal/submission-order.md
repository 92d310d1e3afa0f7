# Submission order: a mark for each stream

**The problem.** Promise 3 says that a copy shows its region's updates in submission order. The documents had narrowed that to
the order in which the copy accepted them. With no fault at all, 24 of one client's 1,000 keyed updates were accepted out of
order: a key that the filter mistook for a stored one waited for a read, and the next updates passed it. Tests written for the fix
found two more ways. Updates were reordered when nodes were drained in turn (three seeds of four), and in power cuts (four of four).

The rule is now this. Within one Java client or one WebSocket, called a *stream*, no update of a multi-instance actor is applied
after a later one to the same actor, and one that is overtaken is rejected for good.

## What keeps the rule

Each update carries its stream and a serial, apart from its id. The id cannot do the job: a key has no number, and a gateway's
numbers serve all its sockets. A copy keeps the highest serial that it has accepted from each stream. That *mark* is written at the
end of the journal batch that raised it, and later in the copy's header. So a mark survives a crash exactly if its update does. An
update that is not a repeat, and is below the mark, gets the same stored rejection as one that was lost with its host.

An application may itself send a key again, as the TypeScript client does after a refusal. The stream remembers the serial of each
key until its verdict, so that such a retry cannot slip behind later updates either. The price is that it may be rejected, where it
would once have been applied late. `withResubmitsLost` pays the same price.

A region that leaves takes its marks with it. When a client finds a new incarnation at the same addresses, it marks as overtaken
whatever is older than the last update that it sent to the old one.

| where the marks could be | why not |
| --- | --- |
| In a record of their own for each stream | Not built. A warm copy would need the store to accept an update. |
| At the sequencer | Not built. The tentative view would show the wrong order meanwhile. |
| In the header, for every socket | Not built. An actor that 100,000 players update now and then would carry over a megabyte of marks in each save. A socket now asks for a mark only while an earlier update of its own lacks a verdict. |

## What makes rejections rare

The mark alone would reject many updates at each move of a shard. So the copy serves each stream in the order of arrival, while
the lookups of its keys run side by side. A lookup that holds others up for half a second is refused.

The caller sends an update only behind the one before it, on the same connection. To a host that has not yet served the shard it
sends only the first, because a host that is gaining the shard may refuse one update and accept the next. That costs one round trip
after each move. An update that is shed for overload after a later one has left is not retried, and ends as refused.

We first meant to do as Kafka's idempotent producer does: name each update's predecessor, and have the host refuse one that comes
early. We dropped that on paper. A host under overload sheds single calls at short intervals, each of which would have had the
whole pipeline behind it refused and sent again.

## What was seen

The invariant `SubmissionOrder` also demands that nothing is lost or overtaken without a fault. Its first form allowed a loss only
within 4 s of one, and failed on one seed in 600. There a host lost an update over six seconds after the last fault, when its first
commit found that the epoch of an idle shard had ended without its knowing. One of the host's own fences, reported as failed, had
landed four seconds late. Letting any earlier trouble in the region count excused nearly every loss in a seed with faults. So the
simulated store now notes when it granted each epoch, and the fault must also have befallen that very update: the epoch that accepted
it has ended, or one of its attempts failed, or the network could have held it up on its way.

In 1,000 seeds, 46 had an update overtaken, and 369 had one wait for its turn. In `SheddingTest` a host sheds nine calls in ten, and rejects none.
The cost to a hot lobby has not been measured. An update
gains about 12 bytes on the wire, two small objects and a map entry in the caller, and one object and three map lookups at the host.
