# W10. After an accepted loss, a watch goes on showing the lost value

**Shows** A watch shows version 21, and `tern accept-loss` takes its actor back. The resumed watch gets no value and no error, while five updates bring the
actor to version 6.

**Cause** A watcher's mark counts as undone only if the count of restores has risen, and an accepted loss does not raise it.

**Fix** Not tried yet. End any watch whose mark is ahead of a linearizable value that was read after the watch came.

**Test** `./tern bugs W10`.
