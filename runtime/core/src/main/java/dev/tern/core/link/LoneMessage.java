package dev.tern.core.link;

import dev.tern.core.link.ShardMessage.AboutActor;
import dev.tern.core.link.ShardMessage.Glimpse;
import dev.tern.core.link.ShardMessage.Handover;
import java.util.List;
import java.util.function.Predicate;

/**
 * A large state that goes by itself. It equals its repeats, so a {@link HostLink} takes none of
 * those until it has left.
 */
final class LoneMessage implements HostLink.Source {
  private static final int FEW_KEYS = 64;

  private final ShardEnvelope envelope;
  private final List<Object> identity;
  private final Predicate<HostLink> isItsWay;
  private boolean taken;

  LoneMessage(ShardEnvelope envelope, Predicate<HostLink> isItsWay) {
    this.envelope = envelope;
    this.identity = List.of(envelope.body().getClass(), ((AboutActor) envelope.body()).actor());
    this.isItsWay = isItsWay;
  }

  /** About the size of a message that carries a whole state or many keys, or 0 for any other. */
  static int bytesOf(ShardMessage body) {
    return switch (body) {
      case Glimpse it when it.state() instanceof byte[] state -> state.length;
      case ShardMessage.EarlierKeys it when it.keys().size() > FEW_KEYS ->
          ConfirmedKey.BYTES * it.keys().size();
      case Handover it ->
          it.header().length
              + it.state().length
              + it.verdicts().stream().mapToInt(page -> page.length).sum();
      default -> 0;
    };
  }

  @Override
  public boolean uses(HostLink link) {
    return isItsWay.test(link);
  }

  @Override
  public int nextBytes() {
    return taken ? 0 : bytesOf(envelope.body());
  }

  @Override
  public ShardEnvelope take() {
    taken = true;
    return envelope;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof LoneMessage it && identity.equals(it.identity);
  }

  @Override
  public int hashCode() {
    return identity.hashCode();
  }
}
