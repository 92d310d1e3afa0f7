package dev.tern.cli.demo;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.api.InDoubt;
import dev.tern.api.Refused;
import dev.tern.api.Rejected;
import dev.tern.api.Tentative;
import dev.tern.cli.demo.Narrator.Mark;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;

/** Makes a player's call, times it, and has the narrator say what came of it. */
final class NarratedCalls {
  private static final long VERDICT_LIMIT_S = 60;

  /** A tentative update, whose verdict is yet to be told. */
  record Pending(Gamer who, String action, CompletableFuture<Seen> verdict) {}

  record Seen(Mark mark, long ms, String outcome) {}

  private final Narrator narrator;

  NarratedCalls(Narrator narrator) {
    this.narrator = narrator;
  }

  /** A call that is answered from confirmed state, or not at all. */
  <T> Mark call(
      Gamer who, String action, Supplier<CompletableFuture<T>> call, Function<T, String> words) {
    long startNanos = System.nanoTime();
    return tell(who, action, watch(call.get().thenApply(words), startNanos).join());
  }

  /** An update that the player's own region answers at once. */
  <T> Pending submit(
      Gamer who,
      String action,
      Supplier<CompletableFuture<Tentative<T>>> call,
      Function<T, String> words) {
    long startNanos = System.nanoTime();
    Tentative<T> answer = call.get().join();
    T expected = answer.result();
    narrator.saw(
        who,
        action,
        Mark.TENTATIVE,
        msSince(startNanos),
        expected == null ? "" : words.apply(expected));
    return new Pending(
        who,
        action,
        watch(
            answer.verdict().thenApply(confirmed -> words.apply(confirmed.result())), startNanos));
  }

  Mark settle(Pending update) {
    return tell(
        update.who, update.action, update.verdict.orTimeout(VERDICT_LIMIT_S, SECONDS).join());
  }

  private Mark tell(Gamer who, String action, Seen seen) {
    narrator.saw(who, action, seen.mark, seen.ms, seen.outcome);
    return seen.mark;
  }

  private static CompletableFuture<Seen> watch(CompletableFuture<String> outcome, long startNanos) {
    return outcome.handle(
        (words, failure) ->
            switch (failure instanceof CompletionException ? failure.getCause() : failure) {
              case null -> new Seen(Mark.CONFIRMED, msSince(startNanos), words);
              case Rejected no ->
                  new Seen(Mark.REJECTED, msSince(startNanos), String.valueOf(no.getMessage()));
              case Refused no -> new Seen(Mark.REFUSED, msSince(startNanos), words(no));
              case InDoubt _ ->
                  new Seen(Mark.IN_DOUBT, msSince(startNanos), "ask again to find out");
              default -> throw new CompletionException(failure);
            });
  }

  private static String words(Refused refusal) {
    return refusal.why().name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  static long msSince(long startNanos) {
    return NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }
}
