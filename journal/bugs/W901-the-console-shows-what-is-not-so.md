# W901. The console and the sample game showed some things that were not so

**Fixed.**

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

**Cause and fix**

| id | cause | fix |
| --- | --- | --- |
| W901 | Only hosts counted calls. | Gateways count the calls that fail (`tern_gateway_failed_calls_total`, and the alert `TernCallsFailing`). The charts add as many as exceed the hosts' own failures, so none counts twice. A Java client's call that reaches no node cannot be counted. |
| W902 | A look-up cleared only the state. | It clears both. |
| W903 | The state was read once. | It is read again after a failure or a new version, unless it is very long, and says when it was read. |
| W904 | Totals were sums of whoever answered. | Each names the regions and nodes that it lacks. |
| W905 | Staleness is an upper bound, and was 0 for a copy that was not following. | It is shown as "up to", or "never up to date". After a failover the true age is not known. |
| W906 | The page warned only of catches that were 2 s old. | It warns of any that has no answer. |
| W907 | HTML folds white space, and a field drops newlines. | Such keys are shown and typed as JSON strings, and long ones wrap. |
| W908 | The map ignored `through`. | It marks the link. |
| W909 | The console's own read of the state counted as refused calls. | It does not. |
| W910 | An inherited property, an objection that was not shown, and a socket that fails with no reason. | A `Map`, a hint, and a line that names the page's origin. |
| W911 | `JSON.parse` orders such keys. | The text is indented as it came. |

**Test** `console.test.ts` and `cluster.test.ts` have a case in Chromium for each. `ManySocketsTest#callsThatNoHostAnswersAreCountedAsFailed` and `MetricsIntervalTest` hold W901 instead, and `InspectedActorTest` W909.
