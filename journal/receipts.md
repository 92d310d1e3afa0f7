# Receipts: answers from records, and regions that come back

Three wrong answers (A11, A12 and A13 in [the list of bugs](bugs.md)) had two causes. The lack of a record was read as a verdict, and
nothing said which incarnation of a region an id belonged to. No seed had a region that came back, a client that closed, or an outcome
that expired.

## Confirmations are ranges

A copy used to drop a confirmation once the client's floor had passed it, and to read "no record below the floor" as confirmed. That
trusts every client never to raise its floor past an update whose verdict it has not heard. A closing client did.

| option | why not, or why |
| --- | --- |
| Only stop the closing client from sending its floor | It mends one client, and leaves a rule that fails towards "confirmed". We did this as well, so that results are kept. |
| Keep a record for each update | The lobby makes 150,000 a second. |
| **Keep ranges of confirmed numbers** | A client that is never rejected costs one range. Scattered ranges overflow to the archive, as rejections do. |

Ranges are cheap only if numbers are consecutive. A client used to start each new lane above the highest number that it had given to any
actor, so one that called several actors in turn would have made a range for each update. It now remembers the next number of the last
65,536 multi-instance actors.

## A region that comes back

To its clients a name is one region, and they find the new one at the old addresses. Each call and track now carries the region's id,
at the cost of a byte. An unanswered attempt under a numbered id stays bound to the id that it was first sent to, and ends in doubt.

| option for keys | why not, or why |
| --- | --- |
| Look under each predecessor's id as well | More lookups for every keyed update, and it needs a current topology. |
| Have the new region ask the heir about each key | Every keyed update would wait for another region for 20 minutes, against promise 5. |
| Have the sequencer remember keys, so that they hold everywhere | A read and a write for each keyed update inside the ordering, and a region could no longer call an update lost on its own. Built later, but [only for heirs and namesakes](#a-key-that-two-regions-hold). |
| **Store inherited keys as one's own, and have the new region fetch them once** | A call does nothing new, and chains of heirs need no special case. |

The price is that a region which joins again needs its heir before it is ready.

A keyed update that was never journaled leaves nothing to inherit. Only one place may then call it lost, or another could apply its
repeat. That is the region itself until its shard is sealed, and [the sequencer](#a-key-that-two-regions-hold) afterwards.
We at first let a sealed shard go on giving that verdict, and it could reject a key that the heir applied. So a sealed shard now refuses the question.

## A key that two regions hold

A region's keys pass to its heir and to the next bearer of its name, and from each of those in the same way. We at first
followed only the issuer's name, and let its latest bearer call a key lost. In seed 11022214 the heir left too and its name came back, so the last heir
rejected a key that this namesake applied. Scripted tests then showed two more faults. The issuer's namesake called a key lost that the heir had applied.
And a rejection was stored only in the issuer's estate, so a later namesake of any other holder never fetched it.

Our second rule let an heir call a key lost only if the directory said that every other holder had left. We tried the same for the issuer's namesake, and took it
back: in seed 844193380052 a client that had outlived the leave was left in doubt, against promise 5. So the namesake could still call a key lost that the heir had
applied, and a key that was sent to both was applied twice.

| option | why not, or why |
| --- | --- |
| Both holders store a rejection before either tells of it | It needs two phases between regions, and does nothing about a key that both accept. |
| One holder has the key, and the other passes it on | The other could not take a keyed update while it is cut off, against promise 5. |
| The sequencer remembers every key | A second lookup and a second write for every keyed update, in every cluster. |
| **The sequencer remembers the keys of heirs and namesakes** | Only it sees both. A cluster from which no region has left pays one byte a batch. |

Such a region (`Topology.sharesKeys`) marks each batch that has a keyed update. The sequencer looks those keys up before it orders the batch, and saves their
verdicts with the state (`KeyVerdicts`), so they move with it. The region never calls a key lost itself, whether a receipt asks or a later update has overtaken it. It journals a
withdrawal, which the sequencer orders like the update. Whichever comes first decides the key. The read of the directory, the walk over all holders and the rejections
in each estate are gone, and an heir now always gives a verdict, so the seeds demand one.

A withdrawal can wait behind a cut link until the sequencer has forgotten applying the key. So it carries the time until which absence proves something, and a
copy that hears "lost" after that says that the receipt has expired.

*Since then the sequencer [decides every region's keys](bugs/M8-one-key-through-two-regions.md), and [keeps them through a partition](bugs/M9-outcomes-expire-in-a-partition.md),
which ended the time in a withdrawal and both of the following.*

Two things remained. A region stays an heir for good, since the topology has no times, so its keyed updates go on costing the sequencer a lookup and a write, and those batches are
ordered on the loop and not in a stint. We have not measured that. And the sequencer forgets a key after 20 minutes, so a twin that is held up for longer is applied again.

## When absence does prove something

"Never journaled" can only be known by absence, so the heir must know that its inheritance is whole. It used to rely on the leaver's
clock being stored first, and so expiring first. A repeat of that one message undoes this.

Our first repair kept the order, let the clock vouch for only 17 of the 20 minutes, and refused repeats from a deposed host or from a region that
had left. That was not enough, and three of 1,500 seeds showed it. A shard's new owner began the bequest again, renewed the clock, and was
deleted before it had renewed the rest. Now the leaver first reads the heir's clock, and sends its own last, dated with that reading. No repeat
can make it younger than any piece. Without a young clock a record still answers, and anything else is "expired".

A receipt's time is never far ahead of the clock that was last saved, so after a long lull a fresh receipt looks old. A shard therefore remembers its
lulls, and counts a receipt from one as issued at its end. But a crash sets the clock back, so a receipt of the epoch before can bear the same time, and its
key may have been repeated and confirmed before the lull. Such a receipt gets no allowance. To tell the two apart, each epoch that writes raises the cap on
receipts by at least a second. Going by the clock alone left a lost update in doubt in 2 of 1,200 seeds.

## The seeds

Running every heartbeat of an hour would cost more than the rest of a seed. So a jump freezes all processes with their clocks running. The first
100 seeds took 17 million turns, about twice what ordinary seeds take.

They found five more bugs. One was a call that a cut link held for 48 minutes. Our first guess was that only the simulated network
could do that, since the real transport closes idle connections. But it counted its own writes as activity, and did not count a pause.
The transport and the simulated network now share one bound, `Network.LONGEST_SILENCE_MS`.
