package dev.tern.core.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.CallId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

final class VerdictRunTest {
  @Property(tries = 200)
  void givesBackEachResultHoweverLikeTheOneBefore(@ForAll long seed) {
    Random random = new Random(seed);
    List<byte[]> results = new ArrayList<>();
    byte[] result = {};
    for (int i = 0; i < 50; i++) {
      result = Arrays.copyOf(result, random.nextInt(130));
      for (int left = random.nextInt(result.length + 1); left > 0; left--) {
        result[random.nextInt(result.length)] ^= (byte) (1 << random.nextInt(8));
      }
      results.add(result);
    }
    VerdictRun run = pack(results);

    List<byte[]> given = new ArrayList<>();
    run.forEach((_, verdict) -> given.add(((Answer.Confirmed) verdict).result()));
    assertThat(given).containsExactlyElementsOf(results);
    Answer.Confirmed one = (Answer.Confirmed) run.verdictOn(run.start() + 17);
    assertThat(one.version()).isEqualTo(117);
    assertThat(one.result()).isEqualTo(results.get(17));
  }

  @Example
  void resultsThatDifferInACounterTakeAFewBytesEach() {
    List<byte[]> results = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      results.add(new Output().writeLong(-1).writeLong(i).writeLong(7).toBytes());
    }
    assertThat(pack(results).payloads().length).isLessThan(6 * results.size());
  }

  private static VerdictRun pack(List<byte[]> results) {
    VerdictRun.Builder builder = new VerdictRun.Builder();
    for (int i = 0; i < results.size(); i++) {
      builder.add(VerdictRun.Kind.CONFIRMED, CallId.numbered(1, 5 + i), 100 + i, results.get(i));
    }
    Output out = new Output();
    builder.flushTo(out);
    return VerdictRun.read(new Input(out.toBytes()));
  }
}
