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
   * same. No schema shows that, and the operator must say so.
   */
  public static String objectionToTypes(SchemaHistory history, Schema build, boolean unchanged) {
    if (history.latest().hasTasks() || history.deployed().size() < 2) {
      return "";
    }
    String remedy =
        "An earlier release recorded too little of this cluster's types to check a change. Compile the last build's source again, deploy that with host.types_unchanged = true, and change types in a later build.";
    if (build.fingerprints().stream().noneMatch(history.deployed()::contains)) {
      return "The build changes what is stored. " + remedy;
    }
    return unchanged ? "" : remedy;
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
