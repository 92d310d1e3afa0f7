package dev.tern.store.raft.group;

/**
 * The state of a replica's files, and counts since the replica was opened on this node.
 *
 * @param failing whether the replica keeps failing or has stopped, so that it had better be
 *     replaced
 * @param problem in words, or empty if there is none
 * @param failures how often the replica had to close
 * @param failedChecks how many of those were for a broken invariant, which is a bug in Tern
 * @param repairs damaged files that were mended in place
 * @param rebuilds how often damage had the replica rebuilt, from its own snapshot or another's
 */
public record DiskHealth(
    boolean failing,
    String problem,
    long failures,
    long failedChecks,
    long scrubbedBytes,
    long scrubPasses,
    long repairs,
    long rebuilds) {
  static final DiskHealth UNKNOWN = new DiskHealth(false, "", 0, 0, 0, 0, 0, 0);
}
