package dev.tern.testkit.tasks;

import dev.tern.api.Instances;
import dev.tern.api.Services;
import dev.tern.api.View;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.schema.Catalog;
import dev.tern.core.task.StuckTask;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SteppedClocks;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.tasks.Job.Branch;
import dev.tern.testkit.tasks.Job.Kind;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Clients that start jobs, repeat them and move their actors, and the audit that follows. */
public final class TaskWorkload {
  private static final long PATIENCE_MS = 60_000;

  /** A nested task and its caller may each pause for 30 s, more than once. */
  private static final long UNATTENDED_PATIENCE_MS = 150_000;

  private static final int RETRIES_IN_STORM = 4;

  private static final Comparator<Posting> BY_STEP = Comparator.comparing(Posting::toString);

  /** One job, and all that its callers were told for good. */
  private static final class Submitted {
    final Job job;
    Request request;
    final List<List<Posting>> confirmations = new ArrayList<>();
    @Nullable Answer last;

    /** Whether an update was confirmed whose letter starts it. */
    boolean ordered;

    boolean keyWasMade;

    Submitted(Job job, Request request) {
      this.job = job;
      this.request = request;
    }

    boolean keyed() {
      return request.idempotencyKey() != null;
    }
  }

  private final World world;
  private final SimCluster cluster;
  private final Supplier<List<SimClient>> clients;
  private final List<String> wallets;
  private final List<Kind> kinds;
  private final List<Submitted> jobs = new ArrayList<>();
  private final double gapMs;
  private final double moveShare;

  public TaskWorkload(SimCluster cluster, Supplier<List<SimClient>> clients) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.clients = clients;
    this.wallets = IntStream.range(0, world.random().nextInt(2, 9)).mapToObj(i -> "w" + i).toList();
    this.kinds =
        Stream.of(Kind.values()).filter(it -> it == Kind.COLLECT || world.chance(0.5)).toList();
    this.gapMs = 60L << world.random().nextInt(3);
    this.moveShare = world.random().nextBoolean() ? 0 : world.random().nextDouble(0.4);
  }

  /** A build with the wallets and their service added. */
  public static Catalog catalog(Catalog base, World world) {
    List<ActorType<?>> types = new ArrayList<>(base.types());
    types.addAll(List.of(WalletType.INSTANCE, SharedWalletType.INSTANCE));
    return new Catalog(
        types, List.of(), Services.NONE.with(OutsideWorld.class, new OutsideWorld(world.random())));
  }

  /** Keeps starting jobs until the time is up. */
  public void runUntilMs(long endMs) {
    long gapNanos = (long) (world.random().nextExponential() * gapMs * World.MS);
    if (world.nanos() + gapNanos < endMs * World.MS) {
      world.after(
          gapNanos,
          () -> {
            step();
            runUntilMs(endMs);
          });
    }
  }

  /**
   * Waits for each job that has begun to end by itself. Then repeats each that has a key until it
   * is confirmed, or said to be unable to go on. Then checks that no step was posted twice, and
   * that a confirmed job left just what it reported.
   *
   * @param clocksStepped whether a sleep or a reminder may have been dated by a clock that was
   *     hours ahead
   */
  public void audit(boolean clocksStepped) {
    if (clocksStepped) {
      awaitEndsWithoutCallers(
          it -> !it.job.sleeps() && !(it.ordered && it.job.isOrderedForLater()));
      startByMadeKeys();
      SteppedClocks.catchUp(cluster);
    }
    awaitEndsWithoutCallers(_ -> true);
    repeat(Submitted::keyed, _ -> false);
    Set<String> redone = cluster.catalog().services().get(OutsideWorld.class).redone();
    if (!redone.isEmpty()) {
      throw new Violation(
          "TaskRunsOnce", "the work of " + redone + " was done after its result was posted");
    }
    Map<Long, List<Posting>> byJob = postingsByJob();
    jobs.forEach(it -> check(it, byJob.getOrDefault(it.job.id(), List.of())));
  }

  /**
   * A key that was made for a task bears the date of its call, which the clocks are to leap past.
   */
  private void startByMadeKeys() {
    Set<Long> begun = postingsByJob().keySet();
    repeat(
        it -> it.keyWasMade && !begun.contains(it.job.id()),
        answer ->
            answer instanceof Answer.InDoubt it && it.reason().startsWith("the task is asleep"));
  }

  /** Repeats some jobs' calls, each until it is settled or its answer is enough. */
  private void repeat(Predicate<Submitted> which, Predicate<Answer> enough) {
    List<Submitted> open = new ArrayList<>(jobs.stream().filter(which).toList());
    for (Submitted it : List.copyOf(open)) {
      insist(it.request, answer -> (settles(it, answer) || enough.test(answer)) && open.remove(it));
    }
    if (!world.runUntil(open::isEmpty, PATIENCE_MS)) {
      throw new Violation(
          "TasksFinish", open.getFirst().job + " is still answered " + open.getFirst().last);
    }
  }

  private void awaitEndsWithoutCallers(Predicate<Submitted> which) {
    long untilMs = world.millis() + UNATTENDED_PATIENCE_MS;
    for (long waitMs = 1000; ; waitMs = Math.min(2 * waitMs, 16_000)) {
      Map<Long, List<Posting>> byJob = postingsByJob();
      List<Submitted> halfDone =
          jobs.stream().filter(which).filter(it -> isHalfDone(it, byJob.get(it.job.id()))).toList();
      if (halfDone.isEmpty()) {
        return;
      }
      if (world.millis() > untilMs) {
        Job job = halfDone.getFirst().job;
        throw new Violation("TasksEndByThemselves", job + " left only " + byJob.get(job.id()));
      }
      world.runForMs(waitMs);
    }
  }

  /** One that breaks the rules may be listed for the operator instead. */
  private boolean isHalfDone(Submitted it, @Nullable List<Posting> found) {
    if (found == null) {
      return it.ordered && isHalfDone(it, List.of());
    }
    return !found.stream().map(Posting::step).toList().containsAll(it.job.certainSteps())
        && !isRightlyListed(it);
  }

  private boolean isRightlyListed(Submitted it) {
    return cluster.nodes().stream()
        .flatMap(node -> node.stuckTasks().stream())
        .filter(task -> it.job.mayStayPartDone(task.reason()))
        .map(StuckTask::arguments)
        .anyMatch(arguments -> Arrays.equals(arguments, it.request.arguments()));
  }

  private Map<Long, List<Posting>> postingsByJob() {
    Map<Long, List<Posting>> byJob = new LinkedHashMap<>();
    List<Posting> postings = read(Stream.concat(wallets.stream(), Stream.of(JobRun.POOL)).toList());
    postings.addAll(read(mintedIn(postings)));
    postings.forEach(it -> byJob.computeIfAbsent(it.job(), _ -> new ArrayList<>()).add(it));
    return byJob;
  }

  private void check(Submitted it, List<Posting> found) {
    for (Posting posting : found) {
      long times = found.stream().filter(other -> other.step().equals(posting.step())).count();
      if (times > (posting.step().endsWith("=") ? 2 : 1)) {
        throw new Violation("TaskRunsOnce", it.job + " repeated " + posting + ", in " + found);
      }
    }
    for (List<Posting> told : it.confirmations) {
      if (!told.equals(it.confirmations.getFirst())
          || !told.stream()
              .sorted(BY_STEP)
              .toList()
              .equals(found.stream().sorted(BY_STEP).toList())) {
        throw new Violation(
            "TaskRunsOnce",
            it.job + " was confirmed as " + it.confirmations + ", but left " + found);
      }
    }
    boolean finished = it.last instanceof Answer.Confirmed;
    if (it.keyed()
        && !finished
        && !(it.last instanceof Answer.InDoubt doubt && it.job.mayStayPartDone(doubt.reason()))) {
      throw new Violation("TasksFinish", it.job + " was answered " + it.last);
    }
  }

  private void step() {
    if (clients.get().isEmpty()) {
      return;
    }
    if (world.chance(moveShare)) {
      client().caller().call(WalletRef.Requests.count(pick(wallets)).withMoveHere(), _ -> {});
      return;
    }
    List<Branch> branches = new ArrayList<>();
    for (int i = world.random().nextInt(1, 5); i > 0; i--) {
      branches.add(new Branch(pick(kinds), pick(wallets), pick(wallets)));
    }
    Job job = new Job(jobs.size(), "", branches);
    Request request =
        world.chance(0.15)
            ? SharedWalletRef.Requests.work(JobRun.POOL, job)
            : WalletRef.Requests.work(pick(wallets), job);
    if (world.chance(0.25)) {
      Submitted byLetter = new Submitted(job, request);
      jobs.add(byLetter);
      client()
          .caller()
          .call(
              WalletRef.Requests.order(pick(wallets), job, request.key()),
              answer -> byLetter.ordered = answer instanceof Answer.Confirmed);
      return;
    }
    Submitted submitted =
        new Submitted(
            job, world.chance(0.6) ? request.withIdempotencyKey("job-" + job.id()) : request);
    jobs.add(submitted);
    submit(submitted, submitted.keyed() ? world.random().nextInt(RETRIES_IN_STORM) : 0);
    if (submitted.keyed() && world.chance(0.3)) {
      world.after(world.random().nextLong(500 * World.MS), () -> submit(submitted, 0));
    }
  }

  private void submit(Submitted it, int retries) {
    if (!clients.get().isEmpty()) {
      client()
          .caller()
          .call(
              it.request,
              answer -> {
                if (!settles(it, answer) && retries > 0) {
                  submit(it, retries - 1);
                }
              });
    }
  }

  /** Notes an answer, and returns whether there is no use in asking again. */
  private boolean settles(Submitted it, Answer answer) {
    world.trace(() -> "JOB " + it.job + " is answered " + answer);
    it.last = answer;
    if (answer instanceof Answer.Confirmed confirmed) {
      it.confirmations.add(WalletType.WORK.decode(Objects.requireNonNull(confirmed.result())));
    }
    if (answer instanceof Answer.InDoubt doubt && doubt.key() instanceof String key) {
      // Half await the outcome by the key that they were given, if the actor knows it in any
      // region.
      boolean isSingle = it.request.method().type().instances() == Instances.SINGLE;
      it.keyWasMade = isSingle && world.chance(0.5);
      it.request = it.keyWasMade ? it.request.withIdempotencyKey(key) : it.request;
    }
    return switch (answer) {
      case Answer.Refused _ -> false;
      case Answer.InDoubt doubt -> doubt.reason().startsWith("the task is part done");
      default -> true;
    };
  }

  private static List<String> mintedIn(List<Posting> postings) {
    return postings.stream()
        .map(Posting::note)
        .filter(note -> note.startsWith(JobRun.MINTED))
        .map(note -> note.substring(JobRun.MINTED.length()))
        .distinct()
        .toList();
  }

  /** The pool's key names both a wallet, for the pool's own tasks, and the pool. */
  private List<Posting> read(List<String> keys) {
    List<Request> open = new ArrayList<>(keys.stream().map(WalletRef.Requests::postings).toList());
    if (keys.contains(JobRun.POOL)) {
      open.add(SharedWalletRef.Requests.postings(JobRun.POOL).withView(View.LATEST));
    }
    List<Posting> found = new ArrayList<>();
    for (Request read : List.copyOf(open)) {
      insist(
          read,
          answer -> {
            if (answer instanceof Answer.Confirmed it) {
              found.addAll(WalletType.POSTINGS.decode(Objects.requireNonNull(it.result())));
              open.remove(read);
            }
            return answer instanceof Answer.Confirmed;
          });
    }
    if (!world.runUntil(open::isEmpty, PATIENCE_MS)) {
      throw new Violation("Progress", "the wallet " + open.getFirst().key() + " cannot be read");
    }
    return found;
  }

  private void insist(Request request, Predicate<Answer> enough) {
    client()
        .caller()
        .call(
            request,
            answer -> {
              if (!enough.test(answer)) {
                world.after(100 * World.MS, () -> insist(request, enough));
              }
            });
  }

  private SimClient client() {
    return pick(clients.get());
  }

  private <T> T pick(List<T> choices) {
    return choices.get(world.random().nextInt(choices.size()));
  }
}
