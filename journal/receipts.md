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
| Have the sequencer remember keys, so that they hold everywhere | A read and a write for each keyed update inside the ordering, and a region could no longer call an update lost on its own. Not built. |
| **Store inherited keys as one's own, and have the new region fetch them once** | A call does nothing new, and chains of heirs need no special case. |

The price is that a region which joins again needs its heir before it is ready.

A keyed update that was never journaled leaves nothing to inherit. Only one region may then call it lost, or another could apply its
repeat. That is the region itself until its shard is sealed, then the heir until [a name has a new bearer](#a-key-that-two-regions-hold), and the bearer of its own name afterwards.
We at first let a sealed shard go on giving that verdict, and let the heir go by its own topology. Both could reject a key that another
region applied. So a sealed shard now refuses the question, and the heir first reads the directory. A new region that gives up on its heir
after 20 minutes has then outwaited every such verdict.

## A key that two regions hold

A region's keys pass to its heir and to the next bearer of its name, and from each of those in the same way (`Topology.keyHolders`). We at first
followed only the issuer's name, and let its latest bearer call a key lost. In seed 11022214 the heir left too and its name came back, so the last heir
rejected a key that this namesake applied. Scripted tests then showed two more faults. The issuer's namesake called a key lost that the heir had applied.
And a rejection was stored only in the issuer's estate, so a later namesake of any other holder never fetched it.

Now an heir calls a key lost only if the directory says that every other holder has left. It stores the rejection in the estate of each.
Otherwise it gives the outcome that it has, or says that it does not know, and a repeat of the call decides.

We tried the same rule for the issuer's namesake, and took it back. In seed 844193380052 a client that had outlived the leave was then left in doubt about its
tentative update, against promise 5. So the namesake can still call a key lost that was repeated at the heir. The mend is for both to store the rejection. That
needs two phases between regions, since either may accept the key in between, and we have not built it.

A key with no verdict that is sent to both holders is still applied twice. Neither can tell it from a new key without asking the other, which promise 5 forbids.
Only the sequencer sees both. It would have to look up each keyed update while it orders, and to carry the outcomes with it when it moves. That is possible, and not built.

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
