package dev.tern.core.host;

import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.ChangedRows;
import dev.tern.core.data.Lineage;
import dev.tern.core.data.LogRead;
import dev.tern.core.ownership.Ownership;
import dev.tern.core.ownership.OwnershipHeader;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.ChangeLog;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Reads on in this region's {@link ChangeLog}, and looks up the actors that it names. */
final class ChangeLookup {
  /** After this long it tells what it has, so that a busy store slows a feed and never stops it. */
  private static final long LOOK_FOR_MS = 300;

  /** What an actor counts for that the reader will have to ask for by name. */
  private static final int UNSETTLED_BYTES = 1024;

  private static final int MOST_WANTED_BYTES = 256 << 10;

  private final Shard shard;
  private final Ownership ownership;
  private final CallAttempt attempt;
  private final LogRead read;
  private final Consumer<ChangedRows> then;
  private final ChangeLog log;
  private final long untilMs;
  private final Map<ActorId, ActorRow> rows = new LinkedHashMap<>();
  private final ArrayDeque<ChangeLog.Noted> left = new ArrayDeque<>(0);
  private long end;
  private long readTo;
  private int roomBytes;

  /** {@code then} is told only what is confirmed, and was current after this began. */
  ChangeLookup(
      Shard shard,
      Ownership ownership,
      CallAttempt attempt,
      LogRead read,
      Consumer<ChangedRows> then) {
    this.shard = shard;
    this.ownership = ownership;
    this.attempt = attempt;
    this.read = read;
    this.then = then;
    this.log = shard.meta().changeLogs().of(attempt.call().actor().type());
    this.untilMs = shard.host().loop().millis() + LOOK_FOR_MS;
    this.roomBytes = read.roomBytes();
  }

  void start() {
    if (shard.storeTrouble() != null) {
      tellNoRows(ChangedRows.Finding.UNANSWERED);
      return;
    }
    end = Math.min(log.follow(), read.until());
    if (!log.reachesBackTo(read.position())) {
      // The reader begins here, and the trades that hold these may be confirmed at any moment.
      ownership.listHeld();
    }
    if (end == read.position()) {
      shard.afterCheck(() -> tellNoRows(ChangedRows.Finding.READ));
    } else if (log.reachesBackTo(read.position())) {
      shard.afterCommit(() -> log.read(read.position(), end, this::take));
    } else {
      tellOfGap();
    }
  }

  private void take(List<ChangeLog.Noted> entries, long next) {
    // Its pages may have been deleted while they were being read.
    if (log.reachesBackTo(read.position())) {
      left.addAll(entries);
      readTo = next;
      lookOn();
    } else {
      tellOfGap();
    }
  }

  private void lookOn() {
    while (!left.isEmpty() && !attempt.answered()) {
      ActorId actor = left.element().actor();
      if (rows.containsKey(actor)) {
        left.remove();
      } else if (left.element().stateBytes() > roomBytes) {
        break;
      } else if (ownership.homes().atHand(actor)) {
        ownership.visit(actor, home -> offer(home.row()));
      } else if (rows.isEmpty() || shard.host().loop().millis() < untilMs) {
        readStored(actor);
        return;
      } else {
        break;
      }
    }
    tellRows();
  }

  private void readStored(ActorId actor) {
    byte[] key = StoreKeys.image(StoreKeys.Role.HOME, actor);
    shard.scanInTurn(
        key,
        StoreKeys.after(key),
        1,
        page -> {
          offer(
              page.entries().isEmpty()
                  ? ActorRow.unsettled(actor)
                  : OwnershipHeader.rowOrUnsettled(
                      actor, page.entries().getFirst().value(), OwnershipHeader.LEASES_ALONE));
          lookOn();
        });
  }

  /** Takes the row of the first entry, or puts that entry back with the room that it needs. */
  private void offer(ActorRow row) {
    ChangeLog.Noted entry = left.remove();
    int bytes =
        row.presence() == ActorRow.Presence.UNSETTLED
            ? UNSETTLED_BYTES + entry.stateBytes()
            : row.sizeBytes();
    if (bytes > roomBytes) {
      left.addFirst(new ChangeLog.Noted(entry.position(), entry.actor(), bytes));
    } else {
      roomBytes -= bytes;
      rows.put(row.actor(), row);
    }
  }

  private void tellRows() {
    long next = left.isEmpty() ? readTo : left.element().position();
    // No actor can keep growing by half between two askings.
    int leastBytes = left.isEmpty() ? 1 : left.element().stateBytes() / 2 * 3 + 1;
    long eachBytes = Math.max(leastBytes, (read.roomBytes() - roomBytes) / (rows.size() + 1)) + 32L;
    int wantedBytes =
        Math.clamp((end - next) * eachBytes, 0, Math.max(MOST_WANTED_BYTES, leastBytes));
    ChangedRows page =
        new ChangedRows(
            read.region(),
            lineage(),
            ChangedRows.Finding.READ,
            List.copyOf(rows.values()),
            next,
            end,
            wantedBytes + UNSETTLED_BYTES + Limits.KEY_BYTES);
    int bytes = read.roomBytes() - roomBytes;
    shard.afterCommit(
        () -> shard.exit().whenFitToShow(attempt.call().actor(), bytes, () -> then.accept(page)));
  }

  private void tellOfGap() {
    shard.afterCommit(() -> tellNoRows(ChangedRows.Finding.GAP));
  }

  private void tellNoRows(ChangedRows.Finding finding) {
    then.accept(ChangedRows.none(read.region(), lineage(), finding, end));
  }

  private Lineage lineage() {
    return Lineage.of(shard.host().cluster().topology());
  }
}
