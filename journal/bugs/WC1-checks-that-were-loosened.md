# WC1. Several checks were loosened

**Open.**

**Found by** A reading of the history of the tests.

**Showed** These have not been put back, nor checked by someone else.

| id | what was loosened |
| --- | --- |
| WC4 | Failures of R5.a, R5.d, R6.b, R37, R38 and R60 were run again, or left untraced. |
| WC6 | Around a promotion, the check on real nodes drops most lines, and judges little of the feed. |
| WC7 | `VisibleInTime` excuses a stalled link. |
| WC8 | A healed simulated connection holds any number of messages. |
| WC9 | Some seeds and scenarios were changed to avoid their failures, and `TutorialIT` runs alone since one failure that was never reproduced (KN38). |
| WC10 | Three planted bugs pass their tests, and `WatchesAdvance` can fail falsely. |

**Put back** WC1, the excuse in R5.d for tentative updates lost in the second before a power cut, is gone, and the check's self-test plants that loss. Of WC9, the lost commit is tried again, in `UnjournaledKeyTest#andThoughItsCommitHasToBeSentAgain`.
| WC11 | A tentative answer now waits for a prompt store, so the bounds of `JournalMirrorTest` and `UnjournaledKeyTest` rose from 8 to 20 ms to 140 and 1,040. `TernNodeTest` accepts five answers without a receipt. Two cases of `ManySocketsTest` are skipped if their open call ends first, which a regression could cause too. `ManyVerdictsTest` no longer sees a dead client's verdicts expire. |

**Left to try** Put each back, or replace it with one as strict.

**Test** None.
