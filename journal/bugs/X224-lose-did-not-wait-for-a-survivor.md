# X224. `tern lose` did not wait for a survivor that was restarting

**Showed** Recovery seed 110593029301, at the commit where it was found, failed `Progress`: five commands in a row said that no other region answers. The only survivor had lost power,
and its host had yet to read from the store which region it is. Nothing was changed or lost.

**Cause** The survivors were asked once. Every other step is repeated for 60 s.

**Fix** So is this one.

**Test** `FencingTest#survivorsThatAreRestartingAreWaitedFor` failed before. With this fix alone, the seed passes at that commit.
