package dev.tern.cli.acceptance;

import dev.tern.api.InDoubt;
import dev.tern.api.Invalid;
import dev.tern.api.Refused;
import dev.tern.api.Rejected;
import dev.tern.api.Tern;
import dev.tern.cli.acceptance.Reply.Status;
import dev.tern.lanternfall.probe.SingleLogRef;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/**
 * The Java client of one region.
 *
 * @param moves whether each append asks for the actor to be moved to this region
 */
record JavaEntrance(Tern tern, String region, boolean moves) implements Entrance {
  @Override
  public Reply append(String key, String entry) {
    SingleLogRef log = SingleLogRef.of(tern, key).withIdempotencyKey(entry);
    return await(
        (moves ? log.moveHere() : log)
            .append(entry)
            .thenApply(length -> new Reply(Status.CONFIRMED, length, List.of(), "")));
  }

  @Override
  public Reply entries(String key) {
    return await(
        SingleLogRef.of(tern, key)
            .entries()
            .thenApply(entries -> new Reply(Status.CONFIRMED, 0, entries, "")));
  }

  @Override
  public String name() {
    return "the client in " + region;
  }

  private static Reply await(CompletableFuture<Reply> reply) {
    try {
      return reply.orTimeout(Patience.LIMIT.toSeconds(), TimeUnit.SECONDS).join();
    } catch (CompletionException failure) {
      Status status =
          switch (failure.getCause()) {
            case Rejected _ -> Status.REJECTED;
            case Refused _ -> Status.REFUSED;
            case InDoubt _ -> Status.IN_DOUBT;
            case Invalid _ -> Status.INVALID;
            default -> throw failure;
          };
      return Reply.of(status, String.valueOf(failure.getCause().getMessage()));
    }
  }
}
