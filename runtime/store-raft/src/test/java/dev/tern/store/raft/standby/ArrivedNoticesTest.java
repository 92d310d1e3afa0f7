package dev.tern.store.raft.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import dev.tern.core.standby.LogPoint;
import dev.tern.core.standby.StandbyHeader;
import dev.tern.core.store.StoredNotice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ArrivedNoticesTest implements Network {
  private static final long TERM = 3;

  /** Each notice has a receiver of its own, whose port is the notice's position. */
  private final List<Integer> told = new ArrayList<>();

  private final ArrivedNotices notices = new ArrivedNotices(0, this);

  @Test
  void eachIsGivenOnceAnAnswerCoversIt() {
    notices.answered(holding(5, false, TERM), 0);
    notices.add(List.of(notice(5), notice(6), notice(7)), 10);
    assertThat(told).containsExactly(5);

    notices.answered(holding(6, false, TERM), 20);
    notices.answered(holding(7, false, TERM), 30);

    assertThat(told).containsExactly(5, 6, 7);
  }

  @Test
  void noneIsGivenBySealedOrAnotherTerm() {
    notices.add(List.of(notice(5)), 0);

    notices.answered(holding(5, true, TERM), 10);
    notices.answered(holding(5, false, TERM + 1), 20);

    assertThat(told).isEmpty();
  }

  @Test
  void oneWhoseSpanWasLostIsForgotten() {
    notices.add(List.of(notice(5)), 0);

    notices.answered(holding(5, false, TERM), 1000);

    assertThat(told).isEmpty();
  }

  private static StoredNotice notice(int position) {
    return new StoredNotice(TERM, position, new Address("abroad", "host", position, 0), 1);
  }

  private static StandbyHeader holding(long position, boolean sealed, long term) {
    return new StandbyHeader(
        StandbyHeader.Role.STANDBY, sealed, term, new LogPoint(position, 1), 0);
  }

  @Override
  public Peer peer(Address address) {
    return _ -> told.add(address.port());
  }

  @Override
  public void listen(Protocol protocol, Receiver receiver) {}

  @Override
  public void onDisconnect(Consumer<Address> listener) {}
}
