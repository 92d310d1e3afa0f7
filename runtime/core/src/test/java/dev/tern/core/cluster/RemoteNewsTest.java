package dev.tern.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A host abroad whose standby gate has held its news for so long that some was dropped. */
class RemoteNewsTest {
  private final RemoteNews news = new RemoteNews();

  @BeforeEach
  void dropNews() {
    news.heard(1000, 0, 1000);
    news.heard(9000, ShardHost.ANY_TIME, 9000);
  }

  @Test
  void thatIsStillOwedWhileItsLaterNewsIsOnlyLate() {
    news.heard(10_000, 2400, 10_000);

    assertThat(news.atMs()).isEqualTo(1000);
  }

  @Test
  void onceItKeepsUpItsCopiesAskWhatTheyMissed() {
    news.heard(10_000, 100, 10_000);

    assertThat(news.atMs()).isEqualTo(9900);
    assertThat(news.resumedAtMs()).isEqualTo(10_000);
  }
}
