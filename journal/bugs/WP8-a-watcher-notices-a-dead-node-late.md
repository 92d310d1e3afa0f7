# WP8. A client that only watches notices a dead node after 45 s

**Open.**

**Found by** A reading of Tern's defaults and documents.

**Showed** The TypeScript and C# clients ping a node that owes them nothing only after that long, to save CPU. Meanwhile the player sees an old value.

**Left to try** Count an open watch as an answer that is owed.

**Test** None.
