package dev.tern.core.activation;

/**
 * The terms on which a copy or sequencer leaves memory with unfinished business.
 *
 * @param region that must be within reach before it is worth waking, or 0
 * @param untilMs before which only a call or a message wakes it
 * @param updates how many await their verdicts, or -1 if that is unknown
 */
public record WakeConditions(int region, long untilMs, long updates) {
  /** Of a copy that an earlier epoch left. */
  static final WakeConditions INHERITED = new WakeConditions(0, Long.MIN_VALUE, -1);
}
