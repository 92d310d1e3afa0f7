package dev.tern.testkit.contract;

import static dev.tern.testkit.contract.Batch.bytes;
import static dev.tern.testkit.contract.Batch.text;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tern.core.Limits;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Cuts;
import dev.tern.core.store.EpochToken;
import dev.tern.core.store.Store;
import dev.tern.core.store.Store.Mark;
import dev.tern.core.store.Store.Page;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * What every {@link Store} must do. The store must be healthy, and empty before the first test.
 * Each test uses shards of its own, so they may share it.
 */
public abstract class StoreContract {
  /** One call of the port. */
  private interface Call<T> {
    void make(Store store, Consumer<Result<T>> done);
  }

  private static final int[] NONE = {};
  private static final int BIG_PAGE = 1 << 20;
  private static final AtomicInteger NEXT_SHARD = new AtomicInteger();

  private final int shard = NEXT_SHARD.getAndAdd(2) % Limits.SHARDS;
  private final int neighbour = shard + 1;

  /** By shard and epoch. A test's batches and reads bear these, unless it says otherwise. */
  private final Map<List<Long>, Integer> tokens = new ConcurrentHashMap<>();

  /**
   * Runs {@code calls} in one turn of the store's loop, and returns once {@code answered} is
   * complete. It fails if that takes unreasonably long.
   */
  protected abstract void drive(Consumer<Store> calls, CompletableFuture<?> answered);

  /** How often a call may be made while the largest state is on its way. */
  protected int attemptsAtTheLargestState() {
    return 1;
  }

  @Test
  public void grantsEachEpochOnceCountingFromOne() {
    Call<Store.Fence> fence = (store, done) -> store.fence(shard, 1, done);
    List<Result<Store.Fence>> epochs =
        together(IntStream.range(0, 300).mapToObj(i -> fence).toList());

    assertEquals(
        LongStream.rangeClosed(1, 300).boxed().toList(),
        epochs.stream().map(it -> ok(it).epoch()).sorted().toList());
    assertEquals(1, fence(neighbour, 1));
  }

  /**
   * Has every replica start again at once, and returns when the store serves. Returns false, having
   * done nothing, if the store knows of no cold starts.
   */
  protected boolean startCold() {
    return false;
  }

  @Test
  public void endsEveryEpochAtAColdStartAndOnlyThenTakesANewId() {
    long id = grant(shard, 1).coldStart();
    Store.Fence second = grant(shard, 1);
    assertEquals(new Store.Fence(2, id, second.token()), second);
    assertArrayEquals(NONE, ok(commit(new Batch(shard, 2, 1).put("k", "v"))));

    if (!startCold()) {
      assertEquals(Store.NO_COLD_START, id);
      CompletableFuture<Boolean> witnessed = new CompletableFuture<>();
      drive(store -> witnessed.complete(store.mayFailOverToALateCopy()), witnessed);
      assertTrue(witnessed.join(), "a store that knows of no cold starts needs witnesses");
      return;
    }
    assertArrayEquals(new int[] {shard}, ok(commit(new Batch(shard, 2, 2).put("k", "w"))));
    Commit idle = commitOf(new Batch(shard, 2, 0));
    assertArrayEquals(
        new int[] {shard},
        ok(call((store, done) -> store.check(groupOf(shard, store), idle, done))));
    Store.Fence next = grant(shard, 1);
    assertEquals(3, next.epoch());
    assertEquals(3, LongStream.of(Store.NO_COLD_START, id, next.coldStart()).distinct().count());
    assertEquals(Optional.of("v"), read(mark(shard, 3, 0), "k"));
  }

  @Test
  public void takesLateBatchesFromAColdStartUntilTheNextFence() {
    assertEquals(Optional.empty(), fenceUnlessEnded());
    assertArrayEquals(NONE, ok(commit(new Batch(shard, 1, 1).append("k", "a"))));
    if (!startCold()) {
      return;
    }

    Mark end = fenceUnlessEnded().orElseThrow();
    assertEquals(mark(shard, 1, Store.ENDED + 1), end);
    assertEquals(Optional.of("a"), read(end, "k"));
    for (int repeat = 0; repeat < 2; repeat++) {
      assertArrayEquals(NONE, ok(commit(new Batch(shard, 1, end.sequence() + 1).append("k", "b"))));
    }
    assertEquals(2, fence(shard, 1));
    assertArrayEquals(
        new int[] {shard}, ok(commit(new Batch(shard, 1, end.sequence() + 2).append("k", "c"))));
    assertEquals(Optional.of("ab"), read(mark(shard, 2, 0), "k"));
  }

  /** Empty if it was granted an epoch. */
  private Optional<Mark> fenceUnlessEnded() {
    CompletableFuture<Optional<Mark>> ended = new CompletableFuture<>();
    drive(
        store ->
            store.fenceUnlessEnded(
                shard,
                1,
                end -> ended.complete(Optional.of(end)),
                result -> {
                  switch (result) {
                    case Result.Ok<Store.Fence>(Store.Fence fence) -> noted(shard, fence);
                    case Result.Failed<Store.Fence>(String reason, _) ->
                        ended.completeExceptionally(new AssertionError(reason));
                  }
                  ended.complete(Optional.empty());
                }),
        ended);
    return ended.join();
  }

  @Test
  public void declinesATakeoverOnAnOlderAssignment() {
    assertEquals(1, fence(shard, 5));
    assertEquals(Store.DECLINED, fence(shard, 4));
    assertArrayEquals(NONE, ok(commit(new Batch(shard, 1, 1).put("k", "v"))));
    assertEquals(2, fence(shard, 5));
  }

  @Test
  public void skipsEpochsOnlyBeforeTheFirstAssignment() {
    assertEquals(501, fenceAbove(500));
    assertEquals(502, fenceAbove(500));
    assertArrayEquals(NONE, ok(commit(new Batch(shard, 502, 1).put("k", "v"))));
    assertEquals(503, fence(shard, 1));
    assertEquals(Store.DECLINED, fenceAbove(900));
    assertEquals(Optional.of("v"), read(mark(shard, 503, 0), "k"));
    assertEquals(1, fence(neighbour, 1));
  }

  private long fenceAbove(long epoch) {
    Call<Store.Fence> fence = (store, done) -> store.fenceAbove(shard, epoch, done);
    return noted(shard, ok(call(fence))).epoch();
  }

  @Test
  public void putsAppendsAndDeletesInTheOrderWritten() {
    fence(shard, 1);
    ok(commit(new Batch(shard, 1, 1).put("a", "1").put("b", "1").put("c", "1").put("empty", "")));
    ok(commit(new Batch(shard, 1, 2).append("a", "2").delete("b").delete("c").append("c", "3")));
    ok(commit(new Batch(shard, 1, 3).append("d", "4").append("e", "5").put("e", "6").delete("f")));

    Mark mark = mark(shard, 1, 3);
    assertEquals(
        List.of("a=12", "c=3", "d=4", "e=6", "empty="), rows(scan(mark, "", "z", BIG_PAGE)));
    assertEquals(Optional.of("12"), read(mark, "a"));
    assertEquals(Optional.empty(), read(mark, "b"));
    assertEquals(Optional.of(""), read(mark, "empty"));
  }

  @Test
  public void endsAStagedPutInWhatEarlierBatchesOfItsShardStaged() {
    CompletableFuture<Boolean> takes = new CompletableFuture<>();
    drive(store -> takes.complete(store.takesStagedValues()), takes);
    if (!takes.join()) {
      return;
    }
    String staging = text(Commit.stagingKey());
    fence(shard, 1);
    fence(neighbour, 1);
    ok(
        commit(
            new Batch(shard, 1, 1).put("k", "old").put(staging, "1"),
            new Batch(neighbour, 1, 1).put(staging, "n")));
    ok(commit(new Batch(shard, 1, 2).append(staging, "2")));
    Batch save = new Batch(shard, 1, 3).put(staging, "next").putStaged("k", "0").append("k", "3");
    ok(commit(save, new Batch(neighbour, 1, 2).putStaged("k", "").delete(staging)));
    ok(commit(save));

    assertEquals(
        List.of("k=0123", staging + "=next"), rows(scan(mark(shard, 1, 3), "", "z", BIG_PAGE)));
    assertEquals(List.of("k=n"), rows(scan(mark(neighbour, 1, 2), "", "z", BIG_PAGE)));
  }

  @Test
  public void skipsARepeatedBatch() {
    fence(shard, 1);
    Batch first = new Batch(shard, 1, 1).append("log", "x");
    ok(commit(first));
    ok(commit(new Batch(shard, 1, 2).append("log", "y")));

    assertArrayEquals(NONE, ok(commit(first)));
    assertEquals(Optional.of("xy"), read(mark(shard, 1, 2), "log"));
  }

  @Test
  public void failsABatchThatComesTooEarlyAndTakesItInItsTurn() {
    fence(shard, 1);
    Batch second = new Batch(shard, 1, 2).append("log", "2");

    assertEquals(new Result.Failed<>(Store.TOO_EARLY), commit(second));
    ok(commit(new Batch(shard, 1, 1).append("log", "1")));
    ok(commit(second));
    assertEquals(Optional.of("12"), read(mark(shard, 1, 2), "log"));
  }

  @Test
  public void refusesAStaleBatchAndAppliesTheRestOfItsCommit() {
    fence(shard, 1);
    fence(neighbour, 1);
    fence(shard, 2);

    Result<int[]> stale =
        commit(new Batch(shard, 1, 1).put("k", "stale"), new Batch(neighbour, 1, 1).put("k", "v"));

    assertArrayEquals(new int[] {shard}, ok(stale));
    assertEquals(Optional.empty(), read(mark(shard, 2, 0), "k"));
    assertEquals(Optional.of("v"), read(mark(neighbour, 1, 1), "k"));
  }

  /** That is what a store sees of an owner whose epoch it has lost, and has granted again. */
  @Test
  public void takesNothingUnderTheRightEpochAndAnotherToken() {
    int lost = grant(shard, 1).token();
    assertNotEquals(lost, grant(shard, 1).token());
    ok(commit(new Batch(shard, 2, 1).append("k", "a")));

    for (int token : new int[] {lost, EpochToken.NONE}) {
      // A check, a repeat, the batch that is due, and one that is early.
      for (int sequence = 0; sequence <= 3; sequence++) {
        Batch batch = new Batch(shard, 2, sequence).bearing(token);
        assertArrayEquals(
            new int[] {shard}, ok(call(sending(sequence == 0 ? batch : batch.append("k", "x")))));
      }
      Commit idle = Batch.commitOf(new Batch(shard, 2, 0).bearing(token));
      assertArrayEquals(
          new int[] {shard},
          ok(call((store, done) -> store.check(groupOf(shard, store), idle, done))));
    }
    Mark ofLostOwner = new Mark(shard, 2, lost, 1);
    assertInstanceOf(Result.Failed.class, call(reading(ofLostOwner, "k")));
    assertInstanceOf(Result.Failed.class, call(scanning(ofLostOwner, "", "z", BIG_PAGE)));

    List<Result<int[]>> side =
        together(
            List.of(
                committing(new Batch(shard, 2, 2).append("k", "b")),
                sending(new Batch(shard, 2, 3).bearing(lost).append("k", "x")),
                committing(new Batch(shard, 2, 3).append("k", "c"))));
    assertEquals(List.of(0, 1, 0), side.stream().map(it -> ok(it).length).toList());
    assertEquals(Optional.of("abc"), read(mark(shard, 2, 3), "k"));

    if (startCold()) {
      Batch late = new Batch(shard, 2, Store.ENDED + 4).bearing(lost).append("k", "x");
      assertArrayEquals(new int[] {shard}, ok(call(sending(late))));
    }
  }

  /** With the token that it bears. */
  private static Call<int[]> sending(Batch batch) {
    return (store, done) ->
        store.commit(groupOf(batch.shard(), store), Batch.commitOf(batch), done);
  }

  @Test
  public void aNewEpochInheritsTheDataAndCountsFromOneAgain() {
    fence(shard, 1);
    ok(commit(new Batch(shard, 1, 1).append("log", "old")));
    fence(shard, 1);

    assertEquals(Optional.of("old"), read(mark(shard, 2, 0), "log"));
    ok(commit(new Batch(shard, 2, 1).append("log", "new")));
    assertEquals(Optional.of("oldnew"), read(mark(shard, 2, 1), "log"));
  }

  @Test
  public void checksEpochsAloneOrInsideACommit() {
    fence(shard, 1);
    fence(neighbour, 1);
    Batch[] checks = {new Batch(shard, 1, 0), new Batch(neighbour, 1, 0)};
    Call<int[]> check = (store, done) -> store.check(groupOf(shard, store), commitOf(checks), done);
    assertArrayEquals(NONE, ok(call(check)));

    fence(neighbour, 1);

    assertArrayEquals(new int[] {neighbour}, ok(call(check)));
    assertArrayEquals(new int[] {neighbour}, ok(commit(checks)));
    assertArrayEquals(NONE, ok(commit(new Batch(shard, 1, 1).put("k", "v"))));
  }

  @Test
  public void neverShowsAnOwnerWhatItsSuccessorWrote() {
    fence(shard, 1);
    ok(commit(new Batch(shard, 1, 1).put("k", "mine")));
    fence(shard, 2);
    ok(commit(new Batch(shard, 2, 1).put("k", "theirs")));
    Mark old = mark(shard, 1, 1);

    // A replica that lags may rightly still show the old epoch.
    if (call(reading(old, "k")) instanceof Result.Ok<Optional<byte[]>>(var value)) {
      assertEquals(Optional.of("mine"), value.map(Batch::text));
    }
    if (call(scanning(old, "", "z", BIG_PAGE)) instanceof Result.Ok<Page>(var page)) {
      assertEquals(List.of("k=mine"), rows(page));
    }
  }

  @Test
  public void aReadAtItsMarkSeesTheWriteJustConfirmed() {
    fence(shard, 1);
    for (int sequence = 1; sequence <= 50; sequence++) {
      ok(commit(new Batch(shard, 1, sequence).put("k", "v" + sequence)));
      assertEquals(Optional.of("v" + sequence), read(mark(shard, 1, sequence), "k"));
    }
  }

  @Test
  public void appliesPipelinedCommitsOnceEachInOrder() {
    fence(shard, 1);
    List<Batch> batches =
        IntStream.rangeClosed(1, 100)
            .mapToObj(n -> new Batch(shard, 1, n).append("log", n + ","))
            .toList();

    List<Result<int[]>> results = together(batches.stream().map(this::committing).toList());
    // Order is usual, not promised: one that overtook another fails, and is sent again.
    IntStream.range(0, batches.size())
        .filter(i -> results.get(i) instanceof Result.Failed)
        .forEach(i -> ok(commit(batches.get(i))));

    String expected =
        String.join("", IntStream.rangeClosed(1, 100).mapToObj(n -> n + ",").toList());
    assertEquals(Optional.of(expected), read(mark(shard, 1, 100), "log"));
  }

  @Test
  public void scansOneShardInUnsignedOrderFromInclusiveToExclusive() {
    fence(shard, 1);
    fence(neighbour, 1);
    Batch batch = new Batch(shard, 1, 1);
    List.of("ÿ", "\u0080", "b", "a\0", "a", "A").forEach(key -> batch.put(key, "v"));
    ok(commit(batch, new Batch(neighbour, 1, 1).put("aa", "foreign")));

    Page page = scan(mark(shard, 1, 1), "a", "ÿ", BIG_PAGE);

    assertEquals(List.of("a=v", "a\0=v", "b=v", "\u0080=v"), rows(page));
    assertFalse(page.more());
  }

  @Test
  public void endsAPageAfterTheEntryThatFillsIt() {
    fence(shard, 1);
    Batch batch = new Batch(shard, 1, 1);
    List.of("a", "b", "c", "d").forEach(key -> batch.put(key, "v".repeat(100)));
    ok(commit(batch));
    Mark mark = mark(shard, 1, 1);

    Page first = scan(mark, "", "z", 250);
    Page rest = scan(mark, "c\0", "z", 250);

    assertEquals(3, first.entries().size());
    assertTrue(first.more());
    assertEquals(List.of("d=" + "v".repeat(100)), rows(rest));
    assertFalse(rest.more());
    assertEquals(1, scan(mark, "", "z", 1).entries().size());
  }

  @Test
  public void holdsTheLargestState() {
    fence(shard, 1);
    String state = "0123456789abcdef".repeat(Limits.STATE_BYTES / 16);
    Batch largest = new Batch(shard, 1, 1).put("k", state).append("k", "tail");
    assertArrayEquals(NONE, insist(committing(largest)));

    Optional<byte[]> stored = insist(reading(mark(shard, 1, 1), "k"));
    assertTrue(text(stored.orElseThrow()).equals(state + "tail"));
    // The next test then finds a store that serves.
    assertArrayEquals(NONE, insist(committing(new Batch(shard, 1, 2).delete("k"))));
  }

  @Test
  public void servesTheLastShardAndTheSystemShard() {
    for (int last : List.of(Limits.SHARDS - 1, Store.SYSTEM_SHARD)) {
      long epoch = fence(last, 1);
      ok(commit(new Batch(last, epoch, 1).put("k", "v" + last)));
      assertEquals(Optional.of("v" + last), read(mark(last, epoch, 1), "k"));
    }
  }

  @Test
  public void keepsTheViewOfACutWhileWritesGoOn() {
    fence(shard, 1);
    String large = "v".repeat(Cuts.PAGE_BYTES);
    ok(commit(new Batch(shard, 1, 1).put("a", "1").put("b", large).put("c", "1")));
    long cut = ok(step(0, Cuts.Step.SURVEY)).latest() + 1 + shard;
    List.of(Cuts.Step.PAUSE, Cuts.Step.PIN, Cuts.Step.KEEP).forEach(it -> ok(step(cut, it)));

    ok(commit(new Batch(shard, 1, 2).append("a", "2").delete("c").put("d", "2")));
    fence(shard, 1);
    ok(step(cut, Cuts.Step.KEEP));

    Cuts.Rows first = ok(scanAt(cut, ""));
    Cuts.Rows rest = ok(scanAt(cut, "b\0"));
    assertEquals(List.of("a=1", "b=" + large), rows(first.page()));
    assertEquals(List.of("c=1"), rows(rest.page()));
    assertEquals(List.of(true, false), List.of(first.page().more(), rest.page().more()));
    assertEquals(1, rest.epoch());
    assertEquals(List.of("a=12"), rows(scan(mark(shard, 2, 0), "", "b", BIG_PAGE)));
    ok(step(cut, Cuts.Step.RELEASE));
  }

  private Result<Cuts.Status> step(long cut, Cuts.Step step) {
    return call((store, done) -> requireNonNull(store.cuts()).step(cut, step, done));
  }

  private Result<Cuts.Rows> scanAt(long cut, String from) {
    return call((store, done) -> requireNonNull(store.cuts()).scan(cut, shard, bytes(from), done));
  }

  private long fence(int fenced, long assignment) {
    return grant(fenced, assignment).epoch();
  }

  private Store.Fence grant(int fenced, long assignment) {
    return noted(fenced, ok(call((store, done) -> store.fence(fenced, assignment, done))));
  }

  private Store.Fence noted(int fenced, Store.Fence fence) {
    tokens.put(List.of((long) fenced, fence.epoch()), fence.token());
    return fence;
  }

  private int tokenOf(int owned, long epoch) {
    return tokens.getOrDefault(List.of((long) owned, epoch), EpochToken.NONE);
  }

  private Mark mark(int owned, long epoch, long sequence) {
    return new Mark(owned, epoch, tokenOf(owned, epoch), sequence);
  }

  private Commit commitOf(Batch... batches) {
    return Batch.commitOf(
        Arrays.stream(batches)
            .map(it -> it.bearing(tokenOf(it.shard(), it.epoch())))
            .toArray(Batch[]::new));
  }

  private Result<int[]> commit(Batch... batches) {
    return call(committing(batches));
  }

  private Optional<String> read(Mark mark, String key) {
    return ok(call(reading(mark, key))).map(Batch::text);
  }

  private Page scan(Mark mark, String from, String to, int maxBytes) {
    return ok(call(scanning(mark, from, to, maxBytes)));
  }

  private Call<int[]> committing(Batch... batches) {
    return (store, done) ->
        store.commit(groupOf(batches[0].shard(), store), commitOf(batches), done);
  }

  private static Call<Optional<byte[]>> reading(Mark mark, String key) {
    return (store, done) -> store.read(mark, bytes(key), done);
  }

  private static Call<Page> scanning(Mark mark, String from, String to, int maxBytes) {
    return (store, done) -> store.scan(mark, bytes(from), bytes(to), maxBytes, done);
  }

  private <T> T insist(Call<T> call) {
    Result<T> result = call(call);
    for (int made = 1;
        made < attemptsAtTheLargestState() && result instanceof Result.Failed;
        made++) {
      result = call(call);
    }
    return ok(result);
  }

  private <T> Result<T> call(Call<T> call) {
    return together(List.of(call)).getFirst();
  }

  /** Makes the calls in one turn, and holds each to calling back in a later one. */
  private <T> List<Result<T>> together(List<Call<T>> calls) {
    List<CompletableFuture<Result<T>>> results = new ArrayList<>();
    calls.forEach(call -> results.add(new CompletableFuture<>()));
    AtomicInteger answeredAtOnce = new AtomicInteger();
    drive(
        store -> {
          for (int i = 0; i < calls.size(); i++) {
            calls.get(i).make(store, results.get(i)::complete);
            answeredAtOnce.addAndGet(results.get(i).isDone() ? 1 : 0);
          }
        },
        CompletableFuture.allOf(results.toArray(CompletableFuture[]::new)));
    assertEquals(0, answeredAtOnce.get(), "callbacks run from inside the call");
    return results.stream().map(CompletableFuture::join).toList();
  }

  private static int groupOf(int shard, Store store) {
    return Store.groupOf(shard, store.groups());
  }

  private static <T> T ok(Result<T> result) {
    return switch (result) {
      case Result.Ok<T>(T value) -> value;
      case Result.Failed<T>(String reason, _) -> throw new AssertionError("it failed: " + reason);
    };
  }

  private static List<String> rows(Page page) {
    return page.entries().stream()
        .map(entry -> text(entry.key()) + "=" + text(entry.value()))
        .toList();
  }
}
