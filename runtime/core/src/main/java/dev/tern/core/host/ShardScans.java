package dev.tern.core.host;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.CallSearch;
import dev.tern.core.data.Lineage;
import dev.tern.core.data.ScanRange;
import dev.tern.core.data.ShardRows;
import dev.tern.core.data.StateQuery;
import dev.tern.core.directory.Topology;
import dev.tern.core.ownership.OwnershipHeader;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers scans of one shard. The host that a caller asks reads a page from its store, has its
 * counterparts in all other regions read the same range, and merges them. No actor is loaded.
 */
final class ShardScans {
  /** Each page holds up the loop and a link between regions, for about a millisecond. */
  private static final int PAGE_BYTES = 256 << 10;

  private static final int MOST_READS = 8;
  private static final byte[] HOMES = StoreKeys.images(StoreKeys.Role.HOME);

  private final Shard shard;
  private final Counterparts counterparts;

  ShardScans(Shard shard, Counterparts counterparts) {
    this.counterparts = counterparts;
    this.shard = shard;
  }

  void call(CallAttempt attempt) {
    if (attempt.method().id() == StateQuery.ADDED_FIELDS) {
      Output fields = new Output();
      topology().schemas().addedFields().write(fields);
      attempt.answer(new Answer.Confirmed(0, fields.toBytes()));
      return;
    }
    if (attempt.method().id() == StateQuery.SETTLED_SCHEMA) {
      attempt.answer(settledSchema());
      return;
    }
    ScanRange range;
    try {
      range = ScanRange.read(attempt.call().actor().type(), attempt.call().arguments());
    } catch (Malformed e) {
      attempt.answer(new Answer.Invalid(Answer.Flaw.MALFORMED, "this is no range of keys"));
      return;
    }
    if (obstacle() instanceof Answer refusal) {
      attempt.answer(refusal);
      return;
    }
    int[] others =
        attempt.forwarded() ? new int[0] : topology().othersThan(shard.host().cluster().region());
    Consumer<ShardRows> gather = gathering(attempt, 1 + others.length);
    for (int region : others) {
      ask(region, attempt, gather);
    }
    read(attempt, range, range.seek(range.from()), new ArrayList<>(), MOST_READS, gather);
  }

  private Answer settledSchema() {
    List<String> behind = topology().onOlderBuilds();
    if (!behind.isEmpty()) {
      return new Answer.Refused(
          Answer.Cause.REGION_UNREACHABLE,
          "some host of %s may run an older build, and store old fields; finish the upgrade first"
              .formatted(String.join(", ", behind)));
    }
    Output schema = new Output();
    topology().schemas().latest().write(schema);
    return new Answer.Confirmed(0, schema.toBytes());
  }

  private Consumer<ShardRows> gathering(CallAttempt attempt, int count) {
    Lineage lineage = Lineage.of(topology());
    List<ShardRows> pages = new ArrayList<>();
    return page -> {
      pages.add(page);
      if (page.lineage().regions() > lineage.regions()) {
        attempt.refuse(Answer.Cause.REGION_UNREACHABLE, "a region is joining; try again");
      } else if (page.lineage().era() != lineage.era()) {
        attempt.refuse(
            Answer.Cause.REGION_UNREACHABLE, "a region is being restored or promoted; try again");
      } else if (pages.size() == count && !attempt.answered()) {
        attempt.answerAfterCheck(new Answer.Confirmed(0, ShardRows.merge(pages).toBytes()));
      }
    };
  }

  private void ask(int region, CallAttempt attempt, Consumer<ShardRows> then) {
    String name = Objects.requireNonNull(topology().region(region)).name();
    counterparts.ask(
        region,
        attempt,
        answer -> {
          switch (answer) {
            case Answer.Confirmed it ->
                then.accept(ShardRows.read(Objects.requireNonNull(it.result())));
            case Answer.Refused it ->
                attempt.refuse(
                    Answer.Cause.REGION_UNREACHABLE, name + " was not read: " + it.reason());
            default -> attempt.answer(answer);
          }
        });
  }

  private void read(
      CallAttempt attempt,
      ScanRange range,
      byte @Nullable [] from,
      List<ActorRow> rows,
      int readsLeft,
      Consumer<ShardRows> then) {
    if (obstacle() instanceof Answer refusal) {
      attempt.answer(refusal);
    } else if (from == null || readsLeft == 0) {
      ShardRows page = new ShardRows(rows, from, Lineage.of(topology()));
      int bytes = rows.stream().mapToInt(ActorRow::sizeBytes).sum();
      shard.exit().whenFitToShow(attempt.call().actor(), bytes, () -> then.accept(page));
    } else if (!attempt.answered()) {
      byte[] table =
          range.calls() instanceof CallSearch it && it.inMarks() ? StoreKeys.outboxes() : HOMES;
      shard.scanInTurn(
          new Output().writeRaw(table).writeRaw(from).toBytes(),
          StoreKeys.beyond(table),
          PAGE_BYTES,
          page -> {
            boolean enough = sift(page, range, rows) > PAGE_BYTES / MOST_READS;
            byte[] next = page.more() ? range.seek(positionAfter(page, table)) : null;
            read(attempt, range, next, rows, enough ? 0 : readsLeft - 1, then);
          });
    }
  }

  /** Returns how many of the page's bytes were in the range. */
  private int sift(Store.Page page, ScanRange range, List<ActorRow> rows) {
    Lineage lineage = Lineage.of(topology());
    long atMs = range.states() ? shard.host().regionClock().nowMs() : OwnershipHeader.LEASES_ALONE;
    StoredCallFilter calls =
        range.calls() instanceof CallSearch it && !page.entries().isEmpty()
            ? new StoredCallFilter(it, topology().schemas().latest())
            : null;
    int bytes = 0;
    for (Store.Entry entry : page.entries()) {
      ActorId actor = StoreKeys.actorOf(entry.key());
      if (range.includes(actor)) {
        ActorRow row =
            calls != null
                ? calls.rowOf(actor, entry)
                : range.asleepIn() == 0
                    ? OwnershipHeader.rowOrUnsettled(actor, entry.value(), atMs)
                    : OwnershipHeader.rowIfAsleepIn(range.asleepIn(), actor, entry.value());
        if (row != null) {
          rows.add(row.withStateIf(range.states()).readIn(lineage));
        }
        bytes += entry.sizeBytes();
      }
    }
    return bytes;
  }

  private static byte[] positionAfter(Store.Page page, byte[] table) {
    byte[] key = StoreKeys.after(page.entries().getLast().key());
    return Arrays.copyOfRange(key, table.length, key.length);
  }

  private Topology topology() {
    return shard.host().cluster().topology();
  }

  /** A sealed shard deletes its pointers, and a lost region's actors are in no store. */
  private @Nullable Answer obstacle() {
    if (shard.sealed()) {
      return new Answer.Refused(
          Answer.Cause.REGION_LEAVING, "a region is leaving; try again once it has left");
    }
    for (Topology.Region region : topology().regions()) {
      if (region.standing().lost() && region.standing() != Topology.Standing.RECOVERED) {
        return new Answer.Refused(
            Answer.Cause.REGION_UNREACHABLE, region.name() + " is lost; restore it first");
      }
    }
    return shard.storeTrouble();
  }
}
