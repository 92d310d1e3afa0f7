# T2002. Calls fail, and wait for up to 7 s, in the peak's faults

**Open.**

**Found by** [Timing the fixes](../cost-of-format-7.md) against `77c1a9ed`.

**Showed** After one node's power loss, 62 to 76 calls failed and the longest wait was 5.6 to 6.9 s, in three runs of three. The release had none, and 1.2 s. No score from Virginia or Singapore was confirmed in time, in the windows that the report names. No rule of safety was broken.

**Cause** Not traced. The likeliest are the standbys, whose shipping must resume before effects go abroad, and the longer wait for a dead host's neighbours. Standbys may also still have been filling in so short a run.

**Fix** None has been tried.

**Test** None but that run.
