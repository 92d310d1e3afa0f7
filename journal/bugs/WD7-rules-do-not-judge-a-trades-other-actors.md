# WD7. Access rules do not judge a trade's other actors

**Fixed.**

**Found by** A reading of Tern's defaults and documents.

**Showed** With `methods = ["*"]` on his own key, a player could have the sample's `Player.trade` take any seller's item at his own price.

**Cause** Rules judge only the call of a task, and `"*"` allowed every task. So a rule that seemed to give a player his own actor gave him all that its tasks reach.

**Fix** `"*"` leaves out tasks. Whoever names one in a rule vouches for what it does.

| rejected | why |
| --- | --- |
| Hold each part of a trade against the player's rules | A buyer has no right to the seller's actor, and the parts are `@Internal`. No player could trade. |
| Leave out only the tasks that trade | A task that calls the seller's update does the same harm. |
| Refuse a part that is not `@Internal` | An update such as `spend` is rightly both. Called alone, it is judged by the rules of its own actor. |

**Cost** A rule that relied on `"*"` for a task must name it. So must one for `tern up --secure`, by `--rules`. The 403 says so.

**Test** `AccessTest#aTaskReachesOtherActorsSoOnlyARuleThatNamesItAllowsIt`.
