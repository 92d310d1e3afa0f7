# T9501. A transport test raced with its own reader

**Fixed.** The transport was not at fault.

**Showed** In a whole run, `TransportTest#writesThatTheSocketTakesOnlyInPartStayWholeAndInOrder` waited 30 s for a message. It tests the path that writes past Netty, so bytes might have been lost.

**Cause** The test was wrong. It kept the client's loop busy until the server's queue of messages was not empty, while the test's own thread emptied that queue.
If the loop never saw a message there, it spun for ever, and Netty had no turn to write the rest. On crowded cores 4 of 11 runs failed, and the dumps of threads showed the loop at that line.

**Fix** The loop waits for a future, which the test completes once it has heard the first message. The load, the limits and the assertions are the same.
`#aPatientMessageLeavesWithTheNextOrElseByItself` had a race too, found by reading: a pause of 9 ms between its first message and its timer. It now sets the timer first.

**Test** The first case then passed 150 runs of 150 on crowded cores, and the second 40 of 40.

**Cost** None.

**Found by** A whole run of the tests.
