package dev.tern.core.schema;

import java.util.List;

/**
 * Refuses those changes in the first build after an upgrade of Tern that the earlier release's
 * records cannot vouch for. The data always opens under a build that changes no type.
 */
public final class UpgradeCheck {
  private UpgradeCheck() {}

  /**
   * Disk format 5 and those before it did not record what a field that was added is read as. So if
   * their schema ever changed, an initial value, or whether a class is a record, must stay the
   * same. Format 4 did not tell a deque from a list either, nor a sorted collection from another.
   * No schema shows such a change, and the operator must say that there is none.
   */
  public static String objectionToTypes(SchemaHistory history, Schema build, boolean unchanged) {
    return objection(
        history,
        build,
        unchanged,
        "An earlier release recorded too little of this cluster's types to check a change. Compile the last build's source again, deploy that with host.types_unchanged = true, or 'tern up --types-unchanged', and change types in a later build.");
  }

  /** The same for a backup, unless the cluster has itself been upgraded from that schema. */
  public static String objectionToRestoring(
      SchemaHistory backup, SchemaHistory cluster, boolean unchanged) {
    return cluster.deployed().contains(backup.latest().fingerprint())
        ? ""
        : objection(
            backup,
            cluster.latest(),
            unchanged,
            "Its release recorded too little of its types to check a change. Compile the source of its last build again, found the cluster on that, and say so with --types-unchanged.");
  }

  private static String objection(
      SchemaHistory history, Schema build, boolean unchanged, String remedy) {
    if (history.mayLackUnknownFields()
        && build.fingerprints().stream().noneMatch(history.deployed()::contains)) {
      return "The build changes what is stored. " + remedy;
    }
    boolean needsWord =
        history.mayLackUnknownFields()
            || SchemaComparison.between(history.latest(), build).mayRestrictUnseen();
    return needsWord && !unchanged ? remedy : "";
  }

  /** A task's log of disk format 6 or before knows a call only by a hash of its bytes. */
  public static String objectionOfOldTasks(SchemaHistory history, Schema build) {
    List<String> lost = SchemaComparison.between(history.latest(), build).shrunkParameters();
    return lost.isEmpty()
        ? ""
        : "The build drops %s from a parameter, so a task that the earlier release left unfinished could never end. Deploy a build that keeps it first, and let those tasks end ('tern tasks list')."
            .formatted(String.join(", ", lost));
  }
}
