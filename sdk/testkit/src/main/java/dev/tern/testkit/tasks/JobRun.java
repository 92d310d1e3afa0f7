package dev.tern.testkit.tasks;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.api.Rejected;
import dev.tern.api.Retry;
import dev.tern.api.TaskContext;
import dev.tern.api.Tentative;
import dev.tern.testkit.tasks.Job.Branch;
import dev.tern.testkit.tasks.Job.Kind;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;

/** The code of the tasks. It notes postings in the order that their answers come. */
final class JobRun {
  static final String POOL = "pool";
  private static final String NOWHERE = "~99~nobody";
  static final String MINTED = "minted ";

  private static final Retry RETRIES =
      Retry.attempts(3).pausing(Duration.ofMillis(200), Duration.ofSeconds(1));

  private record Found(long value) {}

  private final TaskContext context;
  private final Job job;
  private final List<Posting> made = new ArrayList<>();

  JobRun(TaskContext context, Job job) {
    this.context = context;
    this.job = job;
  }

  CompletableFuture<List<Posting>> start() {
    CompletableFuture<?>[] branches = new CompletableFuture<?>[job.branches().size()];
    for (int i = 0; i < branches.length; i++) {
      branches[i] = branch(job.path() + i, job.branches().get(i));
    }
    return CompletableFuture.allOf(branches).thenApply(_ -> made);
  }

  private CompletableFuture<?> branch(String step, Branch it) {
    RandomGenerator outside = context.service(OutsideWorld.class).random();
    return switch (it.kind()) {
      case COLLECT -> post(step, it.wallet(), "").thenCompose(count -> own(step + "a", count));
      case TWINS ->
          CompletableFuture.allOf(
              post(step + "=", it.wallet(), "").thenCompose(count -> own(step + "a", count)),
              post(step + "=", it.wallet(), "").thenCompose(count -> own(step + "b", count)));
      case CHOOSE ->
          WalletRef.of(context.within(Duration.ofMillis(300)), it.wallet())
              .count()
              .exceptionally(_ -> -1)
              .thenCompose(count -> post(step, count % 2 == 0 ? it.wallet() : it.other(), count))
              .thenCompose(count -> own(step + "a", count));
      case MINT ->
          post(step, it.wallet(), "")
              .thenApply(_ -> context.mintKey())
              .thenCompose(
                  key -> own(step + "a", MINTED + key).thenCompose(_ -> post(step + "b", key, "")));
      case DRAW ->
          post(step, it.wallet(), context.now())
              .thenCompose(_ -> post(step + "a", it.other(), context.random().nextInt()));
      case LOOK_UP ->
          context
              .blocking(() -> new Found(lookUp(outside, 20)))
              .thenCompose(found -> post(step, it.wallet(), found))
              .thenCompose(count -> own(step + "a", count));
      case LOOK_UP_SORTED ->
          context
              .blocking(() -> new TreeSet<>(List.of(it.wallet(), it.other())))
              .thenCompose(found -> post(step, found.first(), ""));
      case LOOK_UP_OBJECT -> lookUpObject(step, it.wallet());
      case SLEEP ->
          post(step, it.wallet(), "")
              .thenCompose(count -> context.sleep(Duration.ofMillis(count % 2 == 0 ? 14_000 : 300)))
              .thenCompose(woken -> post(step + "a", it.other(), woken));
      case RETRY ->
          context
              .blocking(RETRIES, () -> lookUp(outside, 2))
              .exceptionally(_ -> 0L)
              .thenCompose(found -> post(step, it.wallet(), found));
      case NEST ->
          WalletRef.of(context, it.wallet()).work(nested(step, it)).thenAccept(made::addAll);
      case POOL -> pool(step).thenCompose(count -> own(step + "a", count));
      case NEST_IN_POOL ->
          SharedWalletRef.of(context, POOL).work(nested(step, it)).thenAccept(made::addAll);
      case RECOVER ->
          failInVain(context, new Rejected("declined"))
              .thenCombine(
                  failInVain(context.within(Duration.ofSeconds(1)), new IOException("away")),
                  Boolean::logicalOr)
              .thenCompose(_ -> post(step, it.wallet(), ""));
      case STRAY -> post(step, NOWHERE, "").exceptionallyCompose(_ -> own(step + "a", "astray"));
      case GAMBLE ->
          outside.nextInt(4) == 0
              ? completedFuture(0)
              : post(step, outside.nextBoolean() ? it.wallet() : it.other(), "");
    };
  }

  private CompletableFuture<?> lookUpObject(String step, String wallet) {
    OutsideWorld outside = context.service(OutsideWorld.class);
    String name = job.id() + "/" + step;
    boolean wasPosted = outside.posted().contains(name);
    return context
        .<Object>blocking(
            () -> {
              if (wasPosted) {
                outside.redone().add(name);
              }
              return new AtomicReference<>(wallet);
            })
        .thenCompose(found -> post(step, found.toString(), ""))
        .thenRun(
            () -> {
              // An update of the task's own actor is answered before it is saved, with the step
              // that it shares.
              if (!wallet.equals(context.key())) {
                outside.posted().add(name);
              }
            });
  }

  private static CompletableFuture<Boolean> failInVain(TaskContext context, Exception failure) {
    return context
        .<Boolean>blocking(
            () -> {
              throw failure;
            })
        .exceptionally(_ -> false);
  }

  private static long lookUp(RandomGenerator outside, int failsOneIn) throws IOException {
    if (outside.nextInt(failsOneIn) == 0) {
      throw new IOException("the database is away");
    }
    return outside.nextLong();
  }

  private Job nested(String step, Branch it) {
    return new Job(
        job.id(),
        step + ".",
        List.of(
            new Branch(Kind.COLLECT, it.other(), it.wallet()),
            new Branch(Kind.MINT, it.wallet(), it.other())));
  }

  private CompletableFuture<Integer> own(String step, Object note) {
    return post(step, context.key(), note);
  }

  private CompletableFuture<Integer> post(String step, String wallet, Object note) {
    Posting posting = new Posting(job.id(), step, wallet, note.toString());
    return WalletRef.of(context, wallet).post(posting).thenApply(count -> note(posting, count));
  }

  private CompletableFuture<Integer> pool(String step) {
    Posting posting = new Posting(job.id(), step, POOL, "");
    return SharedWalletRef.of(context, POOL)
        .tentatively()
        .post(posting)
        .thenCompose(Tentative::verdict)
        .thenApply(verdict -> note(posting, verdict.result()));
  }

  private int note(Posting posting, int count) {
    made.add(posting);
    return count;
  }
}
