package dev.tern.bench.workload;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Locale;

/** Something done to the cluster or its users for a stretch of the run. */
@JsonTypeInfo(
    use = JsonTypeInfo.Id.NAME,
    include = JsonTypeInfo.As.EXISTING_PROPERTY,
    property = "type",
    visible = true)
@JsonSubTypes({
  @JsonSubTypes.Type(
      value = Fault.Outage.class,
      names = {"kill", "power_loss", "wipe_disk", "pause", "isolate", "rolling_restart"}),
  @JsonSubTypes.Type(value = Fault.ClockSkew.class, name = "clock_skew"),
  @JsonSubTypes.Type(value = Fault.SlowStorage.class, name = "slow_storage"),
  @JsonSubTypes.Type(value = Fault.Partition.class, name = "partition"),
  @JsonSubTypes.Type(value = Fault.DegradeLink.class, name = "degrade_link"),
  @JsonSubTypes.Type(value = Fault.Reconnect.class, name = "reconnect"),
  @JsonSubTypes.Type(
      value = Fault.RegionChange.class,
      names = {"region_join", "region_leave"})
})
public sealed interface Fault {
  /** The {@code type} field. */
  enum Type {
    KILL,
    POWER_LOSS,
    WIPE_DISK,
    PAUSE,
    ISOLATE,
    ROLLING_RESTART,
    CLOCK_SKEW,
    SLOW_STORAGE,
    PARTITION,
    DEGRADE_LINK,
    RECONNECT,
    REGION_JOIN,
    REGION_LEAVE;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** How many nodes of each listed region are hit. */
  enum Nodes {
    ONE,
    ZONE,
    ALL
  }

  /** Which node, or whose zone, is hit. */
  enum Pick {
    RANDOM,
    BUSIEST,
    SAME
  }

  Type type();

  double atS();

  double forS();

  List<String> regions();

  double recoverS();

  /** The regions at the other end, for the faults that have one. */
  default List<String> to() {
    return List.of();
  }

  default int startMs() {
    return Timeline.millis(atS());
  }

  default int endMs() {
    return Timeline.millis(atS() + forS());
  }

  /** When all must be back to normal. */
  default int recoveredMs() {
    return Timeline.millis(atS() + forS() + recoverS());
  }

  default boolean inForce(int timeMs) {
    return timeMs >= startMs() && timeMs < endMs();
  }

  default String label() {
    return type() + " " + String.join(",", regions()) + " at " + Math.round(atS()) + " s";
  }

  /** A fault that hits chosen nodes. */
  sealed interface OnNodes extends Fault {
    Nodes nodes();

    Pick pick();
  }

  /** Nodes stop, freeze or are cut off. */
  record Outage(
      Type type,
      double atS,
      double forS,
      List<String> regions,
      double recoverS,
      Nodes nodes,
      Pick pick)
      implements OnNodes {}

  /** Wall clocks step, and step back. */
  record ClockSkew(
      Type type,
      double atS,
      double forS,
      List<String> regions,
      double recoverS,
      Nodes nodes,
      Pick pick,
      long offsetMs)
      implements OnNodes {}

  /** Durable writes take another time. */
  record SlowStorage(
      Type type,
      double atS,
      double forS,
      List<String> regions,
      double recoverS,
      Nodes nodes,
      Pick pick,
      LogNormal syncMs)
      implements OnNodes {}

  /** Traffic between two sets of regions is dropped. */
  record Partition(
      Type type,
      double atS,
      double forS,
      List<String> regions,
      double recoverS,
      List<String> to,
      boolean oneWay,
      double flapS)
      implements Fault {}

  /** Links between two sets of regions get worse. */
  record DegradeLink(
      Type type,
      double atS,
      double forS,
      List<String> regions,
      double recoverS,
      List<String> to,
      double extraRttMs,
      double lossPct,
      double mbitS)
      implements Fault {}

  /** Sessions log in again elsewhere. */
  record Reconnect(
      Type type,
      double atS,
      double forS,
      List<String> regions,
      double recoverS,
      double share,
      List<String> to)
      implements Fault {}

  /** Regions join or leave. */
  record RegionChange(Type type, double atS, double forS, List<String> regions, double recoverS)
      implements Fault {}
}
