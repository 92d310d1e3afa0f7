# W901. The console and the sample game show some things that are not so

**Open.**

**Found by** A trial in Chromium, as a new user would.

**Showed** Each of these was seen once or twice.

| id | steps | expected | got |
| --- | --- | --- | --- |
| W901 | Kill two of oregon's nodes. Through the third, call an actor that a dead one hosted, 20 times a second. | About 20 refused a second. | 199 answers of 503 in 10 s, and the charts say 0 calls and 0 refused. Check the metrics and alerts too. |
| W902 | Look up one actor, cut a region off, and at once look up another. | The first is cleared. | The second's state stands under the first's name and owner for 3 to 4 s. |
| W903 | Look up an actor that does not exist, and then create it. Or look one up during a cut, and heal. | The state follows, or says when it was read. | "there is no such actor", or "cannot be reached", stays under a panel that shows it live. |
| W904 | Cut oregon off, make two tentative updates there, and look that actor up from virginia. | Unknown, or "without oregon". | Pending updates and the backlog are a plain 0. |
| W905 | During a cut, kill the host of a copy. | Its true age. | "7 min stale", 45 s into the cut. A copy that has never heard from its sequencer shows no staleness. |
| W906 | In the game, pause the player's node, catch a lantern, reload a second later, and resume the node. | It counts, or the page warns. | No warning, and the catch is gone. |
| W907 | Heat up keys that differ only in white space, or after the 19th character. Click one that holds a newline. | Keys can be told apart, and the click looks that one up. | They look alike, and the field gets another actor's key. |
| W908 | Cut the link between two regions. | The map marks it as relayed. | It is drawn as healthy. |
| W909 | On an idle cluster, look up an actor of a region that is cut off. | No warning. | "virginia refuses 2 of its 2 calls a second". |
| W910 | In a cut, play as `constructor`, or under a name of 25 characters. Or open the game as `localhost`. | The mark "on the way", or the reason. | Nothing, or "reconnecting…" for good. |
| W911 | Look at a map whose keys look like numbers. | The stored order. | Another order. |

**Left to try** Show what is not known as unknown, and clear a panel when its actor changes.

**Test** None.
