# WD12. Some harms are guarded against only by a note in the manual

**Partly fixed.**

**Found by** A reading of Tern's defaults and documents.

**Showed** `restore-actor` takes back one side of a trade. A restore from a backup that is over a week old may tear trades. An HTTP key with no date is applied again after 20 minutes.

**Fix** Nothing warned before a certificate expired. Now `TernCertificateExpiring` does, two weeks ahead, by the certificates that a node really uses. The manual's example of a node had `trust_everyone = true`, and is now secured.

**Left to try** Name the trades and ask first. For the undated key, see [K16](K16-a-held-attempt-is-applied-again.md).

**Test** `LoginKeysTest#aNodeKnowsWhenItsCertificateExpires`.
