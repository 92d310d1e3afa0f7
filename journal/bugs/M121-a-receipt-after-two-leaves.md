# M121. A receipt was invalid once its region had left and joined twice

**Fixed.**

**Showed** Within 15 minutes of its verdict, a receipt got "another region issued this receipt" in the region of that very name. The heir still answered.

**Found by** a tester, on real processes.

**Cause** A region that joins again fetched, and answered for, only the receipts of the last bearer of its name.

**Fix** That bearer had fetched those of the ones before it, and left them to its heir. The heir now sends them too, and the region answers for every earlier bearer. It asks no other region than before.

**Test** `RejoinTest#aReceiptAnswersAtEveryLaterNamesake`, with two different heirs.

**The rest** At first only the last bearer's clock came along, and without a clock nothing proves that the records are whole. So an update that was lost with its host was *invalid* after the second join, and not *lost*.
Now every issuer's clock comes with the last page, is kept under that issuer's id as an inherited one is, and is bequeathed again. That removed the special key for the last bearer's clock.
`RejoinTest#theSecondNamesakeKnowsThatAnUpdateWasLost` was marked as failing, and passes. Three more cases cover two heirs by turns, and a key that one side calls lost or applies while the other is asked.

**Attacked, by reading** The first version read the clocks after the last page. A bequest that reached the heir during the scan could then have its clock vouch for records that the scan had passed, and an applied update be called lost.
Now a clock counts only if the heir had it before and after every page. That race needs overlapping leaves and joins, and has no test of its own.

**An expired receipt** was *invalid* too, the word for a request that changed nothing. It is now *in doubt*, over HTTP and in all three clients, with `"final": true` so that nobody asks for ever. The code stays 404.
A released socket client would ask for ever all the same, so a socket gets that answer only if its `hello` asks for it. Between nodes it is still `UpdateReceipt.EXPIRED`, which no caller retries.
`ManySocketsTest#anExpiredReceiptIsAFinalDoubtForAClientThatTakesSuch` holds that, with "a receipt that has expired…" in each client.

**Cost** A region that joins for the third time or more may fetch more before it is ready. A clock that disk format 5 had fetched under the old key is not read, so for the 17 minutes that it would have vouched, such a receipt is *invalid* as before.

**Attacked on real processes** A region left and joined three times, with two heirs by turns, and issued a receipt each time. In the one run, every earlier receipt was confirmed with its version after each join. No node failed meanwhile.
