package dev.tern.core.cluster;

/**
 * What the {@link Balancer} knows of a host, beside its shards.
 *
 * @param pressed see {@link PressureGauge}
 * @param busyPercent of its loop, in about the last second
 * @param worthLeaving see {@link SlowNodes#worthLeaving}
 * @param usualLagMicros see {@link SlowNodes#usualLagMicros}
 */
record HostCondition(
    Headroom headroom,
    boolean pressed,
    int busyPercent,
    SlowNodes.State speed,
    boolean worthLeaving,
    double usualLagMicros) {
  /** An heir may be pressed by what it gets, and one that is no longer slow is needed. */
  HostCondition asHeir() {
    SlowNodes.State now = speed == SlowNodes.State.RECOVERING ? SlowNodes.State.SOUND : speed;
    return new HostCondition(headroom, true, busyPercent, now, worthLeaving, usualLagMicros);
  }
}
