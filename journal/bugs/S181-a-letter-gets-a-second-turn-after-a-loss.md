# S181. After an accepted loss, a reminder or letter gets a second turn at an actor that lost nothing

**Fixed** as far as can be. A restored actor cannot know what it did after its backup, which is a limit of [the fault model](../../docs/promises.md#what-no-system-avoids). All but the last three paragraphs tell of the time before the fix.

**Shows** One region had two groups. 40 actors each set a reminder for another, and all fired. One group then accepted a loss, and 6 receivers had a second turn. The operator had agreed to lose updates, and not to have others applied twice.

**Found by** A tester, on real processes.

**Cause** The sender goes back to before its reminder fired, or before its letter was acknowledged. The reminder then fires again, under [a new number](S121-letters-after-an-accepted-loss-were-dropped.md).
The letter keeps its number, but a receiver forgets a sender once all is acknowledged. The fixes of [S122](S122-a-task-ran-again-after-an-accepted-loss.md) and [S150](S150-an-awaited-task-ran-again-after-a-loss.md) are of tasks alone.

**Tried** To keep as dead letters the reminders that are overdue when a shard opens after a loss. That must include an actor's reminders to itself, since their updates send letters.
Both marked cases of reminders then passed, and that of the letter did not: every letter that waits would have to be set aside too.
But a member that is declared gone [counts as a loss too](S180-a-gone-member-counts-as-a-loss.md). So after a power cut and one dead machine, with nothing lost, no reminder that had come due meanwhile fired, and `aReminderThatCameDueMeanwhile…` failed.
That fault is far more common, and an operator cannot tell which dead letters to send again. The attempt was taken out.

**Left to try** A group could tell its shards which of the two words it was given, and they could set effects aside only after `tern accept-loss`. The sender's disk is the same whether or not the effect had its turn, so Tern cannot decide that for the operator.

**Test** Three cases of `EffectsAfterALossTest` are marked.

**Closed** The command is gone, and a restore sets aside what is in doubt; see [one way back](../one-way-back.md). The three marked cases are now in `DoubtfulEffectsTest`, as restores. They fail with the planted bugs `restore-doubtful-letter-restamped` and `restore-overdue-reminder-fires`.

**Two actors that both go back** A letter between them has its turn again, and what that turn sent paid a third actor twice. A delivery now says which letters its sender held when it was restored. A receiver that has gone back too runs those apart, and sets aside what they send at once.
To set aside their reminders too killed ones that could not have fired (R3103), and was undone. So those may fire twice.
`DoubtfulEffectsTest#norDoesAReceiverThatWentBackTooPassItOnAgain` failed before.

**Left** An update that a restore undid is taken for new if a client, a survivor's journal or a survivor's unacknowledged letter brings it again. Nothing tells it from one that waited out the loss, and to set aside the letters of all those would stop far more than it saves.

**Test of the limit** `DoubtfulEffectsTest#butALetterThatASurvivorSendsAgainHasASecondTurn`.
