# S10003. Kept results flood a thin link as their actors move

**Fixed.**

**Found by** a test of the core from outside.

**Showed** 100 actors each kept 20 results of 20 KB, and their region left over a link of 20 Mbit/s. Over 90% of the calls to a bystander across that link failed, in three runs of three, and the leave took 55 to 62 s.
With the same bytes in the actors' states, no call failed, and it took 21 s. Nothing was lost.

**Cause** Only a handover whose state was over 120 KiB took its turn on the link. Its kept results were not counted, and every smaller handover and every bequest went outside the link's window.
Each was repeated after 0.8 s, behind its own first attempt. A leave that fell behind for that hurried, which made it worse. So many small actors did the same: 12 MB of them put 44 MB on the link, and three calls in four failed.

**Fix**

- Every handover, bequest and page of an estate is a `LoneMessage`, whatever its size, and all its bytes count.
- Those of a leave share one turn of the `HostLink`, beside the quiet actors, the backlogs and the large messages. Only one at a time waits among the large.
- The wait for a repeat begins when the last attempt has left the link.
- An actor serves no call from when it is given up until it arrives. So `EvacuationPacer` gives up none while a link has held the leave back for 30 ms, and raises its pace slowly.

**Cost** A leave reaches its highest pace after about 3 s. A call across the link still waits for the link's window, which is up to 200 ms. A leave takes as long as its link needs, whatever `host.leave_s` says.

**Test** `LeaveOverThinLinkTest`: kept results, results that go ahead as bequests, and many small actors. The first failed before the fix, and the last fails with either of the planted bugs `S10003-*`.
The leave above now takes 20 s.
