# WD7. Access rules do not judge a trade's other actors

**Open.**

**Found by** A reading of Tern's defaults and documents.

**Showed** Rules judge only the call of the task. With `methods = ["*"]` on his own key, a player can have the sample's `Player.trade` take any seller's item at his own price. A part without `@Internal` can also be called alone.

**Left to try** Have `"*"` leave out tasks, and give the sample the cookbook's check of consent.

**Test** None.
