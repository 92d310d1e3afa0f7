# A903. A line that the JVM printed stopped `tern node`, and spoiled `export`, `get` and `follow`

**Fixed.**

**Found by** A test of what Tern is connected to from outside.

**Showed** With `JAVA_TOOL_OPTIONS=-Xlog:gc`, or any warning of the JVM, a node exited with "Could not find or load main class [0.010s][info][gc] Using G1". The three commands had such a line before their JSON.

**Cause** A JVM logs to the standard output. Both launchers took each line of a second JVM's output for an option.

**Fix** That JVM, and every command but `node`, now has its own logging to the standard output turned off, and its warnings sent to the standard error. Only lines that begin with `-` are taken as options.
We rejected `-Xlog:disable`, which would also end a log that the user sends to a file. An `-Xlog` in `TERN_JAVA_OPTS` is meant for Tern, and goes where it says.

**Test** `ReleaseIT#whatTheJvmLogsIsNeitherAnOptionNorPartOfACommandsOutput`.
