# U12. The TypeScript client sent its arguments as they were later

**Showed.** An object was passed to a call before the socket was open, and then changed. The actor got the changed one.

**Cause.** A call kept the caller's own objects, and encoded them at each attempt.

**Fix.** `Request.begin` encodes a call or a watch once, as it is made.

**Test.** "a call sends its arguments as they were when it was made" in `cluster.test.ts` is the case that first showed it,
and passes.

**Cost.** A message may have 128 bytes less, which are kept for what is added as it is sent.

**Attacked.** Its case in `cluster.test.ts` was run on the old client, and failed. By reading, nothing of a call is encoded
later but its id and its least version.

**Found by** The reviewers of `675720e5`.
