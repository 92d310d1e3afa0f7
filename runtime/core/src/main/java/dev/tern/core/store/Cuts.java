package dev.tern.core.store;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A {@link Store}'s part in a consistent cut of the whole cluster, as one loop sees it. Every
 * callback runs exactly once, in bounded time.
 *
 * <p>A replicated store <em>follows the number</em>: each group pins a view before the first entry
 * that its leader takes under a higher {@link dev.tern.core.port.CutNumber}, and nothing waits. A
 * database cannot, so it takes no write while the other stores are being pinned.
 */
public interface Cuts {
  /** The steps of one cut, in order. Each may be repeated. Ordinals are on the wire. */
  enum Step {
    /** Changes nothing, and shows that the store works. */
    SURVEY,
    /** A database pins its view, and holds back all writes for {@link #PAUSE_MS} at most. */
    PAUSE,
    /** Every group that has not yet passed the cut's number pins its view. */
    PIN,
    /** Ends a pause, and renews the views' lease. It fails for good if the pause had lapsed. */
    KEEP,
    RELEASE
  }

  long PAUSE_MS = 2_000;

  /** Stands for a number that may be beyond any cut. */
  long UNKNOWN = Long.MAX_VALUE;

  /** Small, so that a page holds up other reads and calls for about a millisecond. */
  int PAGE_BYTES = 256 << 10;

  /**
   * How a store stands after a step.
   *
   * @param latest the highest cut that any of its groups has passed
   * @param coldStarts a digest of the groups' {@linkplain Store.Fence cold starts}. A group that
   *     has gone back passes a cut's number again, and then has another view under that number.
   * @param followsNumber false for a database, whose view only the loop that paused it can read
   */
  record Status(long latest, long coldStarts, boolean followsNumber) {
    public static final Status OF_DATABASE = new Status(0, 0, false);

    public static Status ofGroup(long latest, long coldStart) {
      return new Status(latest, coldStart, true);
    }

    /** Of the groups of both, in either order. */
    public Status plus(Status other) {
      return new Status(
          Math.max(latest, other.latest), coldStarts + other.coldStarts, followsNumber);
    }

    public static Status read(Input in) {
      return new Status(in.readLong(), in.readLong(), in.readBoolean());
    }

    public Output write(Output out) {
      return out.writeLong(latest).writeLong(coldStarts).writeBoolean(followsNumber);
    }
  }

  /** Some rows of a shard, and its epoch, as they were at a cut. */
  record Rows(long epoch, Store.Page page) {
    public static Rows read(Input in) {
      return new Rows(
          in.readVarLong(), new Store.Page(in.readList(Store.Entry::read), in.readBoolean()));
    }

    public Output write(Output out) {
      return out.writeVarLong(epoch)
          .writeList(page.entries(), Store.Entry::write)
          .writeBoolean(page.more());
    }
  }

  /** Where a scan of a view ends. A host's keys all begin with a letter. */
  static byte[] beyondEveryKey() {
    return new byte[] {-1};
  }

  /**
   * Has each of so many groups take a step, and answers once all have, or with the first failure.
   */
  static void inEveryGroup(
      int groups,
      BiConsumer<Integer, Consumer<Result<Status>>> step,
      Consumer<Result<Status>> done) {
    List<Status> answers = new ArrayList<>();
    boolean[] failed = {false};
    for (int group = 0; group < groups; group++) {
      step.accept(
          group,
          result -> {
            if (result instanceof Result.Ok<Status>(Status status)) {
              answers.add(status);
              if (answers.size() == groups) {
                done.accept(new Result.Ok<>(answers.stream().reduce(Status::plus).orElseThrow()));
              }
            } else if (!failed[0]) {
              failed[0] = true;
              done.accept(result);
            }
          });
    }
  }

  /**
   * A number such that nothing which this process has heard, or read from the store, lies beyond a
   * cut of a higher one. A database stores no number, and so can vouch for none.
   */
  default long latestHeard() {
    return UNKNOWN;
  }

  /**
   * Takes a step in all groups. A {@link Step#SURVEY} is of cut 0, which every store has passed.
   */
  void step(long cut, Step step, Consumer<Result<Status>> done);

  /** Reads a page of a shard from a key on. It fails for good once no replica has the view. */
  void scan(long cut, int shard, byte[] from, Consumer<Result<Rows>> done);
}
