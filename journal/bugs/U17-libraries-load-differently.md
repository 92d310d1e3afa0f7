# U17. Libraries load in one way locally, and in another in production

**Shows** An application has its own version of a class that Tern's libraries have too. Its call is confirmed under `tern up`, and rejected with the same jars
in `host.apps`. If a library is missing, `tern check` passes, and each update that needs it is rejected.

**Cause** `tern up` and `tern check` ask the application's jars first. `WeavingLoader` asks Tern's first.

**Fix** Not tried yet. Have `WeavingLoader` ask the jars first, and `tern up` use `host.apps`.

**Test** `./tern bugs U17`.
