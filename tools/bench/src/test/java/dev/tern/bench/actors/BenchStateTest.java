package dev.tern.bench.actors;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class BenchStateTest {
  private static final byte[] NOTHING = {};

  @Property
  void aStepOfTheChainCanBeUndoneAndRevealsItsId(@ForAll long chain, @ForAll long id) {
    long after = Chain.after(chain, id);

    assertThat(Chain.before(after, id)).isEqualTo(chain);
    assertThat(Chain.idBetween(chain, after)).isEqualTo(id);
    assertThat(Chain.shift(after - Chain.term(id), -1)).isEqualTo(chain);
  }

  @Test
  void writesDoNotCommute() {
    assertThat(Chain.after(Chain.after(0, 1), 2)).isNotEqualTo(Chain.after(Chain.after(0, 2), 1));
  }

  @Test
  void aClaimWinsOnlyWithALaterRoundAndIsAWriteEitherWay() {
    long[] rivals =
        LongStream.range(1, 10_000).filter(id -> Chain.slot(id) == 7).limit(3).toArray();
    BenchState ledger = new BenchState();

    assertThat(ledger.write(rivals[0], 5, 10, NOTHING, 0, 0).won()).isTrue();
    assertThat(ledger.write(rivals[1], 5, 10, NOTHING, 0, 0).won()).isFalse();
    assertThat(ledger.write(rivals[2], 6, 10, NOTHING, 0, 0))
        .matches(Stamp::won)
        .matches(it -> it.version() == 3);
  }

  @Test
  void aWriteIsCutToTheBodyAndTheAuditStillHolds() {
    BenchState ledger = new BenchState();
    byte[] payload = Noise.slice(1, 100);

    ledger.write(1, BenchState.NO_CLAIM, 40, payload, 0, 0);

    assertThat(payload).startsWith(ledger.read(40, 0).payload());
    assertThat(ledger.logIn(2, new byte[8]).payload()).hasSize(40);
    assertThat(ledger.audit().won()).isTrue();
  }
}
