# U909. Going back a build left players locked by a trade

**Fixed.**

**Found by** a test of deploys from outside.

**Showed** A build added a market that traded with players, and the studio went back while they bought. 17 of 24 players then refused every call for good.

**Cause** A build that lacked the first actor's type neither told the others its decisions, nor sent or answered their inquiries, though none of that needs its code.

**Fix** It does all three, with a stand-in for the type, and saves only the actor's header.

**Test** `LackingBuildTest#aTradeIsSeenThroughWithoutTheTypeOfItsFirstActor`.
