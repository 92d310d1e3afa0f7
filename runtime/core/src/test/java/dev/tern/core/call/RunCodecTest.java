package dev.tern.core.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.Pooling;
import dev.tern.core.call.CallMessage.Call;
import dev.tern.core.call.CallMessage.Replies;
import dev.tern.core.call.CallMessage.Reply;
import dev.tern.core.call.CallMessage.Run;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class RunCodecTest {
  private static final ActorId ACTOR = ActorId.of(1, "lobby");

  private final SplittableRandom random = new SplittableRandom(1);
  private int oddsOfChange = 30;
  private boolean pooled;

  @Test
  void everyCallOfARunArrivesAsItWouldAlone() {
    for (int run = 0; run < 20; run++) {
      assertArrivesWhole(new Run(calls(Run.MOST_CALLS, ACTOR)));
    }
  }

  @Test
  void soDoesEveryReply() {
    List<Reply> replies = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      Answer answer =
          new Answer.Tentative(
              odd(),
              odd() > 0 ? null : new byte[] {(byte) i},
              odd() > 0 ? "no" : null,
              odd(),
              (long) i + odd(),
              odd(),
              null);
      replies.add(new Reply(odd() > 0 ? 0 : i, odd() > 0 ? CallDates.TOO_OLD : answer, odd()));
    }
    assertArrivesWhole(new Replies(replies));
  }

  @Test
  void aCallThatFollowsOnTakesSixBytesBeyondItsArguments() {
    oddsOfChange = Integer.MAX_VALUE;

    assertThat(
            bytesOf(new Run(calls(101, ACTOR))).length - bytesOf(new Run(calls(1, ACTOR))).length)
        .isEqualTo(100 * (1 + 6));
  }

  @Test
  void aRunThatIsEmptyTooLongOrOfTwoActorsIsMalformed() {
    List<Call> mixed = calls(1, ACTOR);
    mixed.addAll(calls(1, ActorId.of(1, "other")));
    for (List<Call> calls : List.of(calls(0, ACTOR), calls(Run.MOST_CALLS + 1, ACTOR), mixed)) {
      Input in = new Input(bytesOf(new Run(calls)));
      assertThatThrownBy(() -> CallMessage.read(in)).isInstanceOf(Malformed.class);
    }
  }

  @Test
  void eachCallWithAnOversizedKeyPaysForIt() {
    oddsOfChange = Integer.MAX_VALUE;
    ActorId huge = ActorId.of(1, "k".repeat(5000));
    assertArrivesWhole(new Run(calls(2, huge)));

    byte[] first = bytesOf(new Run(calls(1, huge)));
    byte[] pair = bytesOf(new Run(calls(2, ACTOR)));
    first[1] = 2;
    Input followed =
        new Input(new Output().writeRaw(first).writeRaw(pair, pair.length - 7, 7).toBytes());
    assertThatThrownBy(() -> CallMessage.read(followed)).isInstanceOf(Malformed.class);
  }

  @Test
  void aRefusalLikeTheLastTakesTwoBytes() {
    List<Reply> replies = new ArrayList<>();
    for (int i = 0; i <= 100; i++) {
      replies.add(new Reply(i, new Answer.Refused(Answer.Cause.OVERLOADED, "slow down"), 0));
    }

    assertArrivesWhole(new Replies(replies));
    assertThat(bytesOf(new Replies(replies)))
        .hasSize(bytesOf(new Replies(replies.subList(0, 1))).length + 200);
  }

  @Test
  void endlessRepliesAreMalformed() {
    Reply reply = new Reply(1, CallDates.TOO_OLD, 0);
    Input in = new Input(bytesOf(new Replies(Collections.nCopies(5000, reply))));

    assertThatThrownBy(() -> CallMessage.read(in)).isInstanceOf(Malformed.class);
  }

  private @Nullable Pooling pooling(long number) {
    if (odd() > 0) {
      return new Pooling.Page(odd(), number);
    }
    pooled ^= odd() > 0;
    return pooled ? new Pooling.Key(CallId.numbered(-number, odd()), number, odd()) : null;
  }

  private List<Call> calls(int count, ActorId actor) {
    List<Call> calls = new ArrayList<>();
    for (long i = 1; i <= count; i++) {
      calls.add(
          new Call(
              odd() > 0 ? 0 : i << 12,
              actor,
              odd(),
              new CallId(odd() > 0, odd(), i + odd()),
              odd(),
              View.values()[odd()],
              odd() - 1L,
              odd() > 0,
              new byte[] {(byte) i},
              null,
              1,
              odd() > 0 ? null : new StreamPosition(odd(), odd() > 0 ? 0 : i, odd() == 0),
              odd() > 0,
              odd(),
              "c".repeat(odd()),
              1000L - odd(),
              odd(),
              pooling(i)));
    }
    return calls;
  }

  /** Nearly always 0, so that most entries follow on in all fields but one. */
  private int odd() {
    return random.nextInt(oddsOfChange) == 0 ? 1 : 0;
  }

  private static void assertArrivesWhole(CallMessage sent) {
    CallMessage arrived = CallMessage.read(new Input(bytesOf(sent)));
    assertThat(arrived.unpacked().stream().map(RunCodecTest::bytesOf).toArray())
        .isEqualTo(sent.unpacked().stream().map(RunCodecTest::bytesOf).toArray());
  }

  private static byte[] bytesOf(CallMessage message) {
    Output out = new Output();
    message.write(out);
    return out.toBytes();
  }
}
