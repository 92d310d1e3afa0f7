package dev.tern.bench.load;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.bench.actors.BenchMultiRef;
import dev.tern.bench.actors.BenchSingleRef;
import dev.tern.bench.actors.BenchState;
import dev.tern.bench.actors.Chain;
import dev.tern.bench.actors.Stamp;
import dev.tern.client.TernClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Actors outside the workload, for the checks that follow its timed part. Each has one writer, who
 * numbers its writes from 1, so the version alone says what its chain must be.
 */
final class SentinelActors {
  static final Duration CONNECT_PATIENCE = Duration.ofSeconds(30);

  private static final int TRIES = 20;
  private static final int RETRY_MS = 250;
  private static final byte[] NO_PAYLOAD = {};

  /** One such actor. */
  record Witness(String key, boolean multiInstance) {
    Request write(long number) {
      return multiInstance
          ? BenchMultiRef.Requests.write(key, number, BenchState.NO_CLAIM, 64, NO_PAYLOAD, 0, 0)
          : BenchSingleRef.Requests.write(key, number, BenchState.NO_CLAIM, 64, NO_PAYLOAD, 0, 0);
    }

    Request read() {
      return multiInstance
          ? BenchMultiRef.Requests.audit(key).withView(View.LATEST)
          : BenchSingleRef.Requests.audit(key);
    }
  }

  private SentinelActors() {}

  /** New actors of the client's region, of which the first few are multi-instance. */
  static List<Witness> mint(TernClient client, int count, int multiInstance) {
    return IntStream.range(0, count)
        .mapToObj(i -> new Witness(client.mintKey(), i < multiInstance))
        .toList();
  }

  static long chainAt(long version) {
    long chain = 0;
    for (long number = 1; number <= version; number++) {
      chain = Chain.after(chain, number);
    }
    return chain;
  }

  static @Nullable Stamp stampOf(Answer answer) {
    return answer instanceof Answer.Confirmed it ? CallObserver.stampOf(it.result()) : null;
  }

  /** Calls each witness, again and again if need be, and returns the last answers in order. */
  static List<Answer> insist(
      TernClient client, List<Witness> witnesses, Function<Witness, Request> request) {
    return join(witnesses.stream().map(it -> ask(client, request.apply(it), TRIES)).toList());
  }

  static List<Answer> join(List<CompletableFuture<Answer>> answers) {
    return answers.stream().map(CompletableFuture::join).toList();
  }

  /** For a query, or an update of a single-instance actor that has an idempotency key. */
  static CompletableFuture<Answer> ask(TernClient client, Request request, int tries) {
    CompletableFuture<Answer> last = new CompletableFuture<>();
    ask(client, request, tries, last);
    return last;
  }

  private static void ask(
      TernClient client, Request request, int tries, CompletableFuture<Answer> last) {
    client.call(
        request,
        answer -> {
          if (tries > 1 && (answer instanceof Answer.Refused || answer instanceof Answer.InDoubt)) {
            client.loop().scheduleMs(RETRY_MS, () -> ask(client, request, tries - 1, last));
          } else {
            last.complete(answer);
          }
        });
  }
}
