# U9. A string that ended in half an emoji was stored with a `?` in its place

**Showed** A score under `name.substring(0, 4)` was confirmed as 10, 10 and 10, where 10, 20 and 30 are right.

**Cause** `getBytes` replaces an unpaired surrogate without a word. The names of reminders were merged in the same way.

**Fix** The codec of strings throws, for states, results, letters and a Java client's arguments alike, and a reminder's name is checked. The update is rejected.
A state that cannot be written now gets a reason of its own, and not that of one that is too large.

**Test** `QuietChangeOfMeaningTest`. The case of the score failed before the fix. It now demands the rejection, which it had only allowed.

**Cost** One pass over each string that is written. A query that returns half an emoji is rejected, where it showed a `?`.
An update that stores a cycle, a subclass or a comparator is now `Rejected`, and was `Invalid`.

**Attacked** The renamed case is stricter than the first. A tentative view that held such a string grew ever slower: [D20](D20-one-string-slowed-a-whole-view.md), now fixed.

**Found by** The reviewers of `675720e5`.
