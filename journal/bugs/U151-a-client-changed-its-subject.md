# U151. A client went on under another subject

**Showed** A guest signed in, so the next token named another subject. The Java client called an applied update lost, and the TypeScript client had one call applied twice.

**Found by** a tester, on real processes.

**Cause** Ids belong to a subject. A node closed a connection whose token changed subject, and the client then simply connected as the new one.

**Fix** `renewToken` throws unless the subject is the client's own. TypeScript keeps to the subject that a region first took, and fails its open calls if it is given another.

**Test** `SecurityIT#aClientKeepsToItsSubject` and "a client keeps to the subject…" in `scripted.test.ts` fail without the fix. The script that found it passed afterwards.

**Cost** A player who signs in needs a new client.

**Attacked on real processes** Java refused a token for `Ana` in place of `ana`, and one that was no token, and went on serving. TypeScript, given `Ana`'s, kept its doubtful key in doubt, applied nothing, and went on once it had `ana`'s again.
