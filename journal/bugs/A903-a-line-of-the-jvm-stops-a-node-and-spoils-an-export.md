# A903. A line that the JVM prints stops `tern node`, and spoils `export`, `get` and `follow`

**Open.** No fix has been tried.

**Found by** A test of what Tern is connected to from outside. The cause is from reading.

**Class** crash (no node starts), and other promise.

**Promise** docs/operating/data.md, "Each actor is one line of JSON"; `tern node` runs a node "as in production".

**Takes** any JVM warning or log, which go to the standard output: `JAVA_TOOL_OPTIONS=-Xlog:gc`, or `-XX:+UseLargePages` on a machine with none. "Picked up JAVA_TOOL_OPTIONS" goes to the standard error and is harmless; that is the control.

**Expected, got** the node exits with 1, "Could not find or load main class [0.010s][info][gc] Using G1". The three commands exit with 0, and their first line is `[0.001s][warning][pagesize] ...`.

**Cause** `tern:151` takes each line of a second JVM's output for an option. Only `call` gets `-Xlog:disable`. `tools/cli/src/release/bin/tern:23` has the same code (read, not run).

**Test** `./tern bugs A903` is expected to fail.
