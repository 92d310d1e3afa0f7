# M160. A client's confirmed view went back behind a tentative answer

**Showed** A region with a stalled disk answered an update tentatively, at version 13. It was cut off and restarted. The same client was then shown version 1 as confirmed, in Java and in TypeScript.

**Found by** a tester, on real processes.

**Cause** The clients and the sockets remembered only the versions of confirmed answers, though a tentative one names the confirmed version beneath it.

**Fix** They remember both.

**Test** `UnsavedViewTest#aClientThatWasToldItsVersionTentativelyIsRefusedAnOlderView` and "a tentative answer's version is remembered too" in `scripted.test.ts` fail without the fix. The script that found it passed afterwards.

**Cost** Such a read is now refused while the sequencer is out of reach.

**Attacked on real processes** The first script was run again, with a stalled disk, a cut and a loss of power. Both clients had been told version 13 tentatively, and were refused the older view. That a restore still lowers the remembered version was checked only by reading.
