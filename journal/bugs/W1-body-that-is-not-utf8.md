# W1. A body that was not UTF-8 was confirmed with other text

**Showed.** Gifts to `Zoë` and `Zoé`, sent in Latin-1, both went to `Zo` + U+FFFD. A socket's messages did the same.

**Cause.** With `CANONICALIZE_FIELD_NAMES` off, Jackson decodes bytes by the JDK's lenient reader.

**Fix.** `JsonCalls.parse`, which both doors use, decodes strictly by `Utf8.decode`. Bytes of another charset can happen to
be UTF-8 too, so a body whose `Content-Type` names another charset must be ASCII.

**Test.** `HttpServerTest.aBodyIsReadAsUtf8OrNotAtAll` and `aSocketsMessageThatIsNotUtf8CallsNothing` failed without the fix.
The script that showed it passes.

**Cost.** Such bodies are `invalid`, as are those in UTF-16, which Jackson used to guess. A body is held once more, as a
string, while it is parsed.

**Attacked.** By reading, with other charsets and a byte order mark in mind. Nothing was found.

**Found by** The reviewers of `675720e5`.
