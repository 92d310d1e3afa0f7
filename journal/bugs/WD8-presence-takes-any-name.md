# WD8. Presence took any name

**Fixed.**

**Found by** A reading of Tern's defaults and documents.

**Showed** Whoever might watch a `@Presence` query ran its `joined` and `left` under any name, and so could pose as another.

**Cause** The check was left to an interceptor, and the cookbook had none.

**Fix** `OwnPresence` lets a player watch such a query only if one argument is his token's subject. `@Presence(subject = ...)` says which, or that the application checks it.
We did not take any argument for the subject, since a player could then put it in the wrong one. Nor does an interceptor turn the check off, since it may check something else. `"@queries"` still covers presence: a reader can now announce only himself.

**Cost** An application whose names are not subjects must say `subject = Presence.UNCHECKED`.

**Test** `PresenceTest#aPlayerIsPresentOnlyUnderHisOwnName`.
