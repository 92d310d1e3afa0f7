package dev.tern.core.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.sequencer.VerdictPage;
import dev.tern.core.store.Store;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class StoppedCopyTest {
  private static final int COUNT = 100;
  private static final byte[] RESULTS = {9, 8, 7, 6, 5, 4, 3};

  @Test
  void anHeirGetsTheResultsThatOnlyAKeptPageHeld() {
    VerdictRun run =
        new VerdictRun(VerdictRun.Kind.CONFIRMED, CallId.numbered(7, 0), COUNT, 1, RESULTS);
    Output page = new Output().writeInt(2).writeLong(1).writeInt(COUNT).writeInt(0);
    run.write(page);
    CopyHeader empty = CopyHeader.read(new byte[0]);
    ClientVerdicts account = empty.accounts().touch(7, 0, () -> 0);
    account.add(run);
    account.keepAside(run);
    CopyHeader header =
        new CopyHeader(
            COUNT,
            COUNT,
            COUNT,
            1,
            0,
            0,
            empty.sequencer(),
            empty.accounts(),
            new byte[0],
            0,
            0,
            0);

    List<Store.Entry> bequest =
        new StoppedCopy(
                ActorId.of(1, "a"),
                2,
                header.toBytes(new Output()),
                List.of(),
                Map.of(new VerdictPage.Original(1, 1, 0), VerdictPage.of(page.toBytes())),
                List.of())
            .bequest(List.of());

    assertThat(bequest).anySatisfy(it -> assertThat(it.value()).containsSequence(RESULTS));
  }
}
