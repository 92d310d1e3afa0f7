package dev.tern.core.store;

import dev.tern.core.port.Result;
import java.util.function.Consumer;

/** What a {@link Store} whose logs can be shipped to a standby adds, as one loop sees it. */
public interface Shipping {
  /** The group whose leader the other leaders tell what is stored, each time that grows. */
  int GATHERER = 0;

  /**
   * How many promotions lie behind these disks. If the topology says more, they are an old site.
   */
  int siteTerm();

  /**
   * All that this loop may have acted on. The adapter merges the group's vector into it before it
   * hands on the answer to a commit or a fence, and sends it with each commit as that entry's
   * needs.
   */
  LogVector seen();

  /** Merges a vector into {@link #seen}. */
  void see(LogVector vector);

  /**
   * Asks a group's leader, which answers as soon as more of its log is stored than the asker knows,
   * and otherwise after a quarter of a second.
   *
   * @param stored all that the asker knows to be stored, of any group
   */
  void progress(int group, LogVector stored, Consumer<Result<ShippingProgress>> done);

  /**
   * As {@link #progress}, but the answer is prompt only once the leader knows that every position
   * of {@code needs} is stored.
   */
  void await(int group, LogVector stored, LogVector needs, Consumer<Result<ShippingProgress>> done);

  /** Has a group's leader ship at once, and pass the notice on to the standby. It may be lost. */
  void hurry(int group, StoredNotice notice);
}
