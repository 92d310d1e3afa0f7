# X15. With few file descriptors, a stranger's connections make replicas fail

**Shows** The nodes may open only 2,048 files, and a stranger opens connections and sends nothing. Replicas fail with "Too many open files", and rebuild their
tables. No confirmed update was missing afterwards. Once, a sound replica set its data aside as damaged.

**Cause** `RateLimiter` lets 2,048 connections wait, whatever the limit on files. By reading, a file that cannot be opened is also taken for a damaged one.

**Fix** Not tried yet. Size those rooms from the limit, less a reserve for the store. Try again when a file cannot be opened.

**Test** `./tern bugs X15`.
