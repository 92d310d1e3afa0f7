package dev.tern.core.effects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.effects.LetterBatch.Acknowledgement;
import dev.tern.core.state.Effect.Send;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LetterChannelTest {
  private static final ActorId FROM = ActorId.of(1, "ana");
  private static final ActorId TO = ActorId.of(1, "bo");
  private static final long STAMP_MS = 1_800_000_000_000L;

  private final List<LetterChannel.Outcome> outcomes = new ArrayList<>();

  @Test
  void oneOfDiskFormat5HasNoDoubts() {
    LetterChannel channel = LetterChannel.read(new Input(ofFormat5()));

    assertThat(bytesOf(channel)).isEqualTo(ofFormat5());
    turnAway(channel);
    assertThat(outcomes).isEmpty();
    assertThat(channel.depart(FROM, 0).stampMs()).isEqualTo(STAMP_MS + 9000);
  }

  @Test
  void aDoubtIsSavedAndCoversNoLaterLetter() {
    LetterChannel restored = LetterChannel.read(new Input(ofFormat5()));
    restored.doubt();
    restored.add(8, letter(), STAMP_MS + 5000);
    LetterChannel channel = LetterChannel.read(new Input(bytesOf(restored)));

    turnAway(channel);

    assertThat(outcomes)
        .extracting(LetterChannel.Outcome::cause)
        .containsExactly(DeadLetter.Cause.RESTORED);
    assertThat(channel.depart(FROM, 0).items())
        .extracting(LetterBatch.Item::number)
        .containsExactly(8L);
  }

  private void turnAway(LetterChannel channel) {
    LetterBatch sent = channel.depart(FROM, 0);
    assertThat(sent.stampMs()).isEqualTo(STAMP_MS);
    var tooOld = new Acknowledgement(0, List.of(), List.of(), STAMP_MS + 9000);
    channel.acknowledged(sent, tooOld, 0, outcomes::add);
  }

  private static byte[] ofFormat5() {
    Output out = new Output();
    TO.write(out);
    letter().write(out.writeVarLong(1).writeVarLong(7));
    return out.writeVarLong(7).writeVarLong(STAMP_MS).toBytes();
  }

  private static byte[] bytesOf(LetterChannel channel) {
    Output out = new Output();
    channel.write(out);
    return out.toBytes();
  }

  private static Send letter() {
    return new Send(TO, 1, new byte[0], null);
  }
}
