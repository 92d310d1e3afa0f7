# U150. Both clients said `Invalid` of an update that was applied

**Showed** A call ended in doubt, and was applied. The token expired, and the client repeated the key, as it is told to. Java and TypeScript both said `Invalid`, which means that nothing has changed.

**Found by** a tester, on real processes.

**Cause** [U13](U13-refused-of-an-applied-update.md)'s memory of the keys in doubt covered only refusals.

**Fix** It covers an attempt that is turned away at the door too. A sibling: TypeScript took a key of `null` as given, and so retried with none. It now makes one.

**Test** `InDoubtKeysTest`, and in `scripted.test.ts` "and when its repeat is turned away…" and "a key that is null…", fail without the fix. The script that found it passed afterwards.

**Cost** In TypeScript, a malformed repeat of a key in doubt is in doubt too, with its reason.

**Attacked on real processes** In a cut, a keyed update of each client went unanswered, and was repeated, plainly and tentatively, after the token had expired. Both clients said in doubt, never invalid. With a new token both had the result, and the update was applied once. A key of `null` was checked only by reading.
