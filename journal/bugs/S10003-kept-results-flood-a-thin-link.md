# S10003. Kept results flood a thin link as their actors move

**Open.**

**Found by** a test of the core from outside.

**Showed** 100 actors each kept 20 results of 20 KB, and their region left over a link of 20 Mbit/s. Over 90% of the calls to a bystander across that link failed, in three runs of three, and the leave took 55 to 62 s.
With the same bytes in the actors' states, no call failed, and it took 21 s. Nothing was lost.

**Cause** `LoneMessage.bytesOf` leaves out `Handover.memories`. So `RegionLinks.send` takes such a handover for small, and sends it whole, outside the link's window.
`Handover.pursue` then repeats it behind its own first attempt. A `Bequest` always goes that way.

**Left to try** No fix was tried. Count the memories, and send bequests as lone messages too.

**Test** `LeaveOverThinLinkTest#andTheResultsThatTheyKeep` is expected to fail: 48 of its 50 calls do. The case beside it has the bytes in the states, and passes.
