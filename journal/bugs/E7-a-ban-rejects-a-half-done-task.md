# E7. A ban, or a host that lacked a new type, had a half-done task rejected for good

**Showed** A task spent 30 gold, and its second update met a ban or an old build. It was rejected, and stayed so after the release or the upgrade.

**Cause** `TaskCall.undecidedBy` took `FORBIDDEN` and `NOT_FOUND` for an answer, unless the call was a repeat.

**Fix** A call that is turned away is never decided. An update waits for a retry, however late, and the task's doubt says why. A query or an inquiry counts as failed, as if it had been refused.

**Test** `AftermathTest#aTaskThatABanLeavesHalfDoneCanBeFinishedAfterTheRelease` and `UpgradeAftermathTest#aTaskThatMeetsAHostWithoutANewTypeCanBeFinishedAfterTheUpgrade`, the first cases. They failed before, and pass.

**Cost** A task that calls a type which no build has, or asks after an expired receipt and does not catch that, is in doubt where it was rejected.

**Attacked** By reading: a call that is turned away after a doubtful attempt stays in doubt, so its exposure is kept. Nothing was found.

**Found by** The reviewers of `675720e5`.
