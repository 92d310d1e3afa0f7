package dev.tern.testkit.cluster;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.call.WatchCursor;
import dev.tern.core.call.WatchKey;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Makes up messages that decode, but that no honest client would send. */
final class Hostile {
  /** A plain name, and keys minted in each region and in one that never was. */
  static final List<String> KEYS = List.of("k", "~1~a", "~2~a", "~9~a");

  private static final long[] EXTREMES = {
    -1, Long.MIN_VALUE, Long.MIN_VALUE + 1, Long.MAX_VALUE, Long.MAX_VALUE - 1, 1L << 31, 1L << 62
  };

  private final FuzzedDataProvider data;

  Hostile(FuzzedDataProvider data) {
    this.data = data;
  }

  CallMessage next(long ticket) {
    Request request = request();
    ActorId actor = ActorId.of(request.method().type().id(), request.key());
    int method = rarely() ? request().method().id() : request.method().id();
    CallId id = new CallId(rarely(), data.consumeInt(0, 2), number());
    return switch (data.consumeInt(0, 12)) {
      case 1, 2 ->
          new CallMessage.Track(
              data.consumeInt(0, 3),
              actor,
              id.client(),
              id.sequence(),
              number(),
              Stream.generate(this::number).limit(data.consumeInt(0, 3)).toList(),
              number());
      case 3, 4 ->
          new CallMessage.Inquiry(
              ticket, new UpdateReceipt(data.consumeInt(0, 3), actor, method, id, number()));
      case 5 -> new CallMessage.Reply(number() << 12 | 1, answer(), number());
      case 6 -> new CallMessage.Verdict(actor, id, answer());
      case 10, 11 ->
          new CallMessage.Await(
              number(), WatchKey.of(request.withView(data.pickValue(View.values()))), mark());
      case 12 -> new CallMessage.Change(number(), answer(), mark());
      default ->
          new CallMessage.Call(
              ticket,
              actor,
              method,
              id,
              data.consumeBoolean() ? id.sequence() : number(),
              data.pickValue(View.values()),
              rarely() ? number() : Request.ANY_VERSION,
              rarely(),
              rarely()
                  ? Arrays.copyOf(request.arguments(), data.consumeInt(0, 16))
                  : request.arguments());
    };
  }

  private Request request() {
    String key = data.pickValue(KEYS);
    int paddingBytes = rarely() ? 20_000 : 0;
    return switch (data.consumeInt(0, 8)) {
      case 0 -> MultiProbeRef.Requests.append(key, 1, paddingBytes);
      case 1 -> MultiProbeRef.Requests.appendIfEven(key, 2, 0);
      case 2 -> MultiProbeRef.Requests.appendAndThrow(key, 3);
      case 3 -> MultiProbeRef.Requests.look(key);
      case 4 -> SingleProbeRef.Requests.append(key, 4, paddingBytes);
      case 5 -> SingleProbeRef.Requests.appendIfEven(key, 5, 0);
      case 6 -> SingleProbeRef.Requests.appendAndThrow(key, 6);
      case 7 -> SingleProbeRef.Requests.look(key);
      default -> SingleProbeRef.Requests.relay(key, 7, data.pickValue(KEYS), data.pickValue(KEYS));
    };
  }

  private WatchCursor mark() {
    return new WatchCursor(
        number(),
        data.consumeInt(0, 1),
        data.consumeInt(0, 3),
        number(),
        number(),
        data.consumeInt(0, 1),
        number());
  }

  private Answer answer() {
    byte[] result = rarely() ? null : data.consumeBytes(2);
    return data.consumeBoolean()
        ? new Answer.Confirmed(number(), result)
        : new Answer.Tentative(number(), result, null, number(), number(), 0, null);
  }

  /** Mostly small, so that messages meet each other's ids. */
  private long number() {
    return switch (data.consumeInt(0, 7)) {
      case 5, 6 -> data.pickValue(EXTREMES);
      case 7 -> data.consumeLong();
      default -> data.consumeInt(0, 7);
    };
  }

  private boolean rarely() {
    return data.consumeInt(0, 5) == 5;
  }
}
