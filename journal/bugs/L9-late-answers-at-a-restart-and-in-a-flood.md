# L9. Answers take over 2 s at a restarted node, and in a flood

**Shows** A node that shares one core restarts under 4,000 players, and 6,443 answers take over 2 s, up to 7.4 s (promise 2). At a warm node, 4,000 busy
connections made 40 of 1,589 other answers late. None was wrong. P-8 is the same bug.

**Cause** Every connection goes to a host loop at once, and only that loop can refuse. When it is behind, its refusals are as late as its answers.

**Fix** Not tried yet. Refuse on the accepting thread while a loop is behind, and give HTTP a loop of its own. In a trial, closing new connections alone left
324 answers late.

**Test** `./tern bugs L9`.

**Seen again** [The check of the promises](../../audit/promises/RESULTS.md) on `20f2f3b0` had 3,410 late answers at restarted nodes, against 641 in the run before the fixes. One run cannot tell a regression from chance.
