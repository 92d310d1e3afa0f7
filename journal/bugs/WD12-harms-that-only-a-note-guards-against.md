# WD12. Some harms are guarded against only by a note in the manual

**Open.**

**Found by** A reading of Tern's defaults and documents.

**Showed** `restore-actor` takes back one side of a trade. A restore from a backup that is over a week old may tear trades. An HTTP key with no date is applied again after 20 minutes. Nothing warns before a certificate expires. The manual's example of a node has `trust_everyone = true`.

**Left to try** Name the trades and ask first, alert on certificates, and secure the example.

**Test** None.
