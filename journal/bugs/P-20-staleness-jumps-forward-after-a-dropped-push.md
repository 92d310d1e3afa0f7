# P-20. A copy understated its staleness after a push was dropped at a standby gate

**Fixed.**

**Found by** The scenario `large` of the check of the promises, while [P-19](P-19-large-actors-are-seen-late.md) was traced.

**Showed** A view had lacked a confirmed update for 20 s, and its `staleMs` was 4,872 (R36). It broke in three runs of `large`, and in none of the five after the fix, whose gates were also less late.

**Cause** A gate that holds a push for 6 s drops it, and the host's pings say that it may owe anything. If its next pings said that news waited only for 2 or 3 s, the copies' host took all before that to have been sent.
Copies ask what they missed only once the news is no longer late.

**Fix** From a ping that says that anything may be owed, the time of that host's last news stands still until it keeps up.

**Cost** While a region's news stays over 2 s late, a copy that did get its pushes may overstate its staleness by more.

**Test** `RemoteNewsTest`.
