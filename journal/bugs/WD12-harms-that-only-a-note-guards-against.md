# WD12. Some harms are guarded against only by a note in the manual

**Partly fixed.**

**Found by** A reading of Tern's defaults and documents.

**Showed** `restore-actor` takes back one side of a trade. A restore from a backup that is over a week old may tear trades. An HTTP key with no date is applied again after 20 minutes.

**Fix** Nothing warned before a certificate expired. Now `TernCertificateExpiring` does, two weeks ahead, by the certificates that a node really uses. The manual's example of a node had `trust_everyone = true`, and is now secured.

`restore-actor` now refuses an actor that has traded since, and names its last partner (`RestoredTradesTest#oneActorIsTakenBackPastATradeOnlyAtTheOperatorsWord`). A restore asks before it uses a backup of over a week (`RestoreQuestionsTest`).

It also refuses to put an actor forward again, once it has been put back past a trade, since its partner may have been too. An outcome that is kept for a week marks that.

**Left** For the undated key, see [K16](K16-a-held-attempt-is-applied-again.md).

**Test** `LoginKeysTest#aNodeKnowsWhenItsCertificateExpires`.

**Test of what is left** The undated key has K16's case, `HeldAttemptTest#norIsAnHttpRequestThatBearsNoDate`, which is expected to fail.
