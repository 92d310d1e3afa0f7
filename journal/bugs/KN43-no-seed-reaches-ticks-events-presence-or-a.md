# KN43. No seed reaches ticks, events, presence or a real standby's filling

**Open.**

**Found by** A reading of the project's own records.

**Showed** No seed reaches a real standby's filling, guest stores, ticks, events, presence, a dozing host, write marks, detours, or two nodes at one address, and the seeds do not demand a stand-in's answers.

**Takes** a check. **Evidence** reading.

**Left to try** None named.

**Test** None.
