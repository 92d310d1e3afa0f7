# K906. Users of two login services with one `sub` were one player

**Fixed.**

**Found by** A test of secured clusters from outside. The manual admitted it.

**Showed** With two `[[security.issuers]]`, user 123 of the second spent the gold of user 123 of the first, watched his account and read his receipt.
Under the same idempotency key he was told `confirmed`, and his update was not applied.

**Cause** `TokenVerifier` took the bare `sub` as the subject.

**Fix** The subject is the issuer's `subject_prefix` and then the `sub`. It is made in that one place, so rules, interceptors, keys, receipts, renewals and limits all follow.
One issuer has no prefix by default, so such a cluster runs on unchanged. Each of several has its name and `|`. A token is refused if its subject would begin with another issuer's longer prefix,
or a user of a service with no prefix could call himself `steam:123`.

A default that depends on the other issuers changes when one is added or removed. So a node notes the prefixes in its data folder (`SubjectPrefixFile`), and does not start if a default would rename
players or hand their subjects to another issuer. A node with a new folder has nothing to compare with.

| rejected | why |
| --- | --- |
| The first issuer in the file keeps bare subjects. | To reorder the file would give one service's players the other's actors. |
| A prefix for a lone issuer too. | Every player of every secured cluster would lose his actors in the upgrade. |
| No default: two issuers must name their prefixes. | It is as safe and needs no file, but refuses an ordinary configuration. |
| A prefix on every claim. | A realm or a team is meant to be shared. |

**Cost** A cluster that has two issuers must give the one that keeps its players' actors `subject_prefix = ""`. `tern token` still names any subject, a player's too.

A test of this fix from outside (X1201) showed that it renamed every player of a released cluster with two issuers. A node on a disk of an earlier format now refuses to start until each has a prefix, and leaves that disk as it is.

**Test** `LoginKeysTest#oneSubOfTwoIssuersIsTwoPlayers` and the three cases after it, and `SubjectPrefixFileTest`.
