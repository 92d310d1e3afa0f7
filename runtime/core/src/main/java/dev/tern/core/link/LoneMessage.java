package dev.tern.core.link;

import dev.tern.core.ActorId;
import dev.tern.core.link.ShardMessage.AboutActor;
import dev.tern.core.link.ShardMessage.Bequest;
import dev.tern.core.link.ShardMessage.EstatePage;
import dev.tern.core.link.ShardMessage.Glimpse;
import dev.tern.core.link.ShardMessage.Handover;
import dev.tern.core.store.Store;
import java.util.List;
import java.util.function.Predicate;

/**
 * A message that takes its turn on a {@link HostLink} by itself. It equals its repeats, so the link
 * takes none of those until it has left.
 */
final class LoneMessage implements HostLink.Source {
  private static final int FEW_KEYS = 64;

  /** For a ticket, a clock or a location. */
  private static final int FIELD_BYTES = 8;

  private final ShardEnvelope envelope;
  private final List<Object> identity;
  private final boolean ofLeave;
  private final Predicate<HostLink> isItsWay;
  private boolean taken;

  /**
   * @param leaving whether the sender's region is
   */
  LoneMessage(ShardEnvelope envelope, boolean leaving, Predicate<HostLink> isItsWay) {
    this.envelope = envelope;
    this.identity = identityOf(envelope.shard(), envelope.body());
    this.ofLeave = leaving && movesData(envelope.body());
    this.isItsWay = isItsWay;
  }

  /** Moves come by the thousand, so even the smallest takes its turn. */
  static boolean takesItsTurn(ShardMessage body, int pieceBytes) {
    return movesData(body) || bytesOf(body) > 2 * pieceBytes;
  }

  private static boolean movesData(ShardMessage body) {
    return body instanceof Handover || body instanceof Bequest || body instanceof EstatePage;
  }

  private static List<Object> identityOf(int shard, ShardMessage body) {
    return switch (body) {
      case Bequest it -> List.of(Bequest.class, shard, it.ticket());
      case EstatePage it -> List.of(EstatePage.class, shard, it.ticket());
      default -> List.of(body.getClass(), ((AboutActor) body).actor());
    };
  }

  /** About the size of a message that carries a state, rows or many keys, or 0 for any other. */
  private static int bytesOf(ShardMessage body) {
    return switch (body) {
      case Glimpse it when it.state() instanceof byte[] state -> state.length;
      case ShardMessage.EarlierKeys it when it.keys().size() > FEW_KEYS ->
          ConfirmedKey.BYTES * it.keys().size();
      case Handover it ->
          bytesOf(it.actor())
              + it.header().length
              + it.state().length
              + it.verdicts().stream().mapToInt(page -> page.length).sum()
              + bytesOf(it.memories());
      case Bequest it ->
          bytesOf(it.memories())
              + it.pointers().stream().mapToInt(pointer -> bytesOf(pointer.actor())).sum();
      case EstatePage it -> bytesOf(it.memories());
      default -> 0;
    };
  }

  private static int bytesOf(ActorId actor) {
    return actor.bytes().length + FIELD_BYTES;
  }

  /** It is never 0, which would say that there is nothing to send. */
  private static int bytesOf(List<Store.Entry> rows) {
    return FIELD_BYTES + rows.stream().mapToInt(it -> it.key().length + it.value().length).sum();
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
  public boolean isOfLeave() {
    return ofLeave;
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
