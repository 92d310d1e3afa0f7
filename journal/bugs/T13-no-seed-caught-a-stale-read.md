# T13. No seed caught the planted read without a fence check

**Showed** `PlantedBugTest` failed: none of seeds 1 to 1,000 caught `READ_WITHOUT_CHECK`. Earlier builds had needed 290 to 500 seeds.
`NO_FENCE` had come to need 186, and the market's `REPLY_BEFORE_COMMIT` seed 351.

**Cause** The test was wrong, for it left to chance whether the situation came about at all. A stale read needs a host that has been replaced and does not know it,
a client that still reads there and writes nothing, and a write at the new host. So few seeds have all three that any change of timing decided the test.
No other guard hides the bug: a host's lease bears on tentative answers, and a confirmed read still rests on the fence check.

**Fix** An `Ambush` goes straight to the situation, with the seed's timing, and ends with the usual checks. The planted bugs and the invariants that must catch them are
as they were, and the run that catches one must still pass without it. The test allows 48 tries, where it allowed 1,000 seeds. Ordinary seeds draw what they drew before.

| ambush | planted bug | caught by | with the bug | without it |
| --- | --- | --- | --- | --- |
| a host and a reading client lose the other nodes for 10 s, while another client writes | `READ_WITHOUT_CHECK` | `Linearizable` | 24 of 24 caught | 24 pass |
| the same, and both clients write | `NO_FENCE` | `OneOrder` | 24 of 24 caught | 24 pass |
| a lone node dies again and again as it answers | `REPLY_BEFORE_COMMIT` | `LettersArriveOnceAndInOrder` | 17 of 24 with a market caught | 24 pass |

Of the last row's other seven runs, four broke another invariant first.

**Test** `PlantedBugTest.isCaughtInAnAmbush`.

**Cost** None to the system.

**Checked** Running twelve seeds at once changes nothing that is judged: the seeds, their order, the invariant and the run without the bug are the same.
The ambushes are as strict about the invariants, but not about ordinary seeds. Only the case of `READ_WITHOUT_CHECK` had failed, and it showed a real weakness of those seeds.
The two other cases were removed while they passed. Put back for one run on `fe7a832a`, all three pass: seed 348 catches `READ_WITHOUT_CHECK`, seed 36 `NO_FENCE`, and seed 199 the market's `REPLY_BEFORE_COMMIT`.

So the three cases are back, beside the ambushes. A change of timing can fail the first again, and the seeds must then be taught that situation.

It did fail again, on `b82ec7cc`, while the ambush still caught the bug at its first seed. So one seed in fifty now ends by stranding a reader, in its own cluster and after its own storm. The test is unchanged.

**Found by** A developer, from a failed run of the tests.
