package dev.tern.core.ownership;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.copy.InheritedReceipts;
import dev.tern.core.directory.Location;
import dev.tern.core.link.ShardMessage.Moved;
import dev.tern.core.shard.JoinedScan;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.ShardFlags;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Empties one shard of a leaving region into its heir: seals it, hands over every actor, awake or
 * not, and every pointer, closes its copies, waits for their journals to drain, and bequeaths the
 * receipts. Each step is harmless to repeat, so after a crash the next owner simply starts again.
 */
public final class ShardEvacuation {
  private static final int PAGE_BYTES = 128 << 10;
  private static final int LOOK_AGAIN_MS = 100;
  private static final int STUCK_AFTER_MS = 5000;
  private static final String RECEIPTS_UNTAKEN =
      "the heir has not taken the receipts; check that it is within reach";

  /** The memory, if any, that stands at the heir for one of the shard's entries. */
  private interface Legacy {
    Optional<Store.Entry> of(Store.Entry entry);
  }

  private final Shard shard;
  private final Ownership ownership;
  private final BooleanSupplier journalsDrained;
  private final BooleanSupplier journalsStranded;
  private final EvacuationPacer exodus;
  private boolean askingHeir;
  private boolean bequeathing;
  private boolean emptied;
  private String awaited = "";
  private long awaitedSinceMs;

  public ShardEvacuation(
      Shard shard,
      Ownership ownership,
      BooleanSupplier journalsDrained,
      BooleanSupplier journalsStranded,
      EvacuationPacer exodus) {
    this.shard = shard;
    this.ownership = ownership;
    this.journalsDrained = journalsDrained;
    this.journalsStranded = journalsStranded;
    this.exodus = exodus;
  }

  public void start(int heir) {
    exodus.enrol(this, ownership.homes().restingCount());
    shard.meta().seal(heir);
    shard.afterCommit(() -> moveActors(StoreKeys.images(StoreKeys.Role.HOME)));
  }

  public boolean emptied() {
    return emptied;
  }

  /** What the shard has long been waiting for and what to do about it, or nothing. */
  public String obstacle() {
    return emptied || shard.host().loop().millis() - awaitedSinceMs < STUCK_AFTER_MS ? "" : awaited;
  }

  private void await(String what) {
    if (!what.equals(awaited)) {
      awaited = what;
      awaitedSinceMs = shard.host().loop().millis();
    }
  }

  private String whyStill(ActorId actor) {
    String name =
        ownership.catalog().type(actor.type()) instanceof ActorType<?> type
            ? "%s '%s'".formatted(type.name(), actor.key())
            : "actor " + actor;
    if (!shard.witnesses().trusted()) {
      return name + " may not move until the other regions have answered for this one's store";
    }
    int heir = shard.host().cluster().topology().successor(shard.heir());
    if (shard.reaches(heir) && !shard.witnesses().mayHandOver(heir)) {
      return name + " may not move until a third region is within reach";
    }
    return name + " has not been taken over; check that the heir is within reach";
  }

  /** Call this when the shard is lost. */
  public void abandon() {
    exodus.finish(this);
  }

  /**
   * A page is read again until it holds only pointers, which a sealed shard never turns back into
   * actors.
   */
  private void moveActors(byte[] from) {
    JoinedScan.run(
        shard,
        from,
        StoreKeys.beyond(StoreKeys.images(StoreKeys.Role.HOME)),
        PAGE_BYTES,
        page -> {
          List<ActorId> held = new ArrayList<>();
          List<Moved> pointers = new ArrayList<>();
          for (Store.Entry entry : page.entries()) {
            Location pointer = OwnershipHeader.pointerIn(entry.value());
            if (pointer == null) {
              held.add(StoreKeys.actorOf(entry.key()));
            } else {
              pointers.add(new Moved(StoreKeys.actorOf(entry.key()), pointer));
            }
          }
          if (held.isEmpty()) {
            await(
                pointers.isEmpty()
                    ? ""
                    : "the heir has not taken some pointers; check that it is within reach");
            bequeath(List.of(), pointers, page, this::moveActors, this::bequeathErasures);
          } else if (exodus.take(this, () -> resume(from))) {
            await(whyStill(held.getFirst()));
            held.forEach(actor -> exodus.pace(() -> shard.run(() -> move(actor))));
            exodus.pace(() -> shard.schedule(LOOK_AGAIN_MS, () -> awaitHandovers(held, from)));
          }
        });
  }

  private void move(ActorId actor) {
    // An old store may hold an actor that lives elsewhere. The page is read again.
    if (shard.witnesses().trusted()) {
      ownership.visitAny(actor, home -> home.moveTo(shard.heir()));
    }
  }

  private void resume(byte[] from) {
    if (shard.closed()) {
      exodus.finish(this);
    } else if (exodus.take(this, () -> resume(from))) {
      moveActors(from);
    }
  }

  private void awaitHandovers(List<ActorId> held, byte[] from) {
    held.removeIf(
        actor ->
            !(ownership.homes().active(actor) instanceof OwnershipRecord home
                && home.handingOver()));
    if (held.isEmpty()) {
      shard.afterCommit(() -> moveActors(from));
    } else {
      await(whyStill(held.getFirst()));
      shard.schedule(LOOK_AGAIN_MS, () -> awaitHandovers(held, from));
    }
  }

  /** The heir may have joined since they were made. */
  private void bequeathErasures() {
    bequeathAll(
        StoreKeys.erasureMark(),
        it -> Optional.of(it).filter(_ -> StoreKeys.isErasure(it.key())),
        this::bequeathTrades);
  }

  /** They may be many, so they go before the copies are closed. */
  private void bequeathTrades() {
    Runnable next =
        () -> {
          exodus.finish(this);
          awaitJournals();
        };
    if (shard.meta().hasMemories()) {
      bequeathAll(
          StoreKeys.trades(),
          record -> {
            await("the heir has not taken some records of trades; check that it is within reach");
            return cameAhead(record);
          },
          next);
    } else {
      next.run();
    }
  }

  /** An outcome or a record may have come ahead of an actor whose handover now goes to the heir. */
  private Optional<Store.Entry> cameAhead(Store.Entry row) {
    StoredOutcome outcome = StoredOutcome.read(row.value());
    return outcome.generation() == 0
        ? Optional.empty()
        : Optional.of(
            new Store.Entry(row.key(), outcome.leaving(shard, outcome.generation()).toBytes()));
  }

  /** The copies serve on for as long as the leave could not end anyway. */
  private void awaitJournals() {
    if (bequeathing) {
      return;
    }
    if (closeIfDue() && !askingHeir) {
      askingHeir = true;
      ownership.readClockOf(shard.heir(), this::heirAnswered);
    }
    shard.schedule(LOOK_AGAIN_MS, this::awaitJournals);
  }

  /** Returns whether the copies are closed, and their journals empty. */
  private boolean closeIfDue() {
    boolean heirAway = !shard.reaches(shard.host().cluster().topology().successor(shard.heir()));
    boolean stranded = journalsStranded.getAsBoolean();
    boolean due = exodus.over() && !heirAway && !stranded;
    shard.meta().holdCopies(due);
    if ((due || stranded) && !journalsDrained.getAsBoolean()) {
      await(
          "some tentative updates have no verdict; check that their sequencers are within reach, and that this build has their type");
      return false;
    }
    await(heirAway || due ? RECEIPTS_UNTAKEN : "");
    return due;
  }

  private void heirAnswered(long heirsClockS) {
    askingHeir = false;
    bequeathing = closeIfDue();
    if (bequeathing) {
      shard.flags().lower(ShardFlags.Flag.COPIES_STAY);
      shard.afterCommit(() -> bequeathReceipts(heirsClockS));
    }
  }

  /**
   * The clocks go last, and count as kept since {@code beganS}, the heir's time before the rest.
   */
  private void bequeathReceipts(long beganS) {
    List<Store.Entry> clocks = new ArrayList<>(List.of(InheritedReceipts.clock(shard, beganS)));
    Legacy exceptClocks =
        memory -> {
          if (StoreKeys.isOutcome(memory.key())) {
            return cameAhead(memory);
          }
          if (!StoreKeys.isMemoryOfRegion(memory.key())) {
            // One that came after the copies were closed will get no verdict at the heir.
            return Optional.of(memory)
                .filter(
                    it -> !(StoredOutcome.read(it.value()).answer() instanceof Answer.Tentative));
          }
          InheritedReceipts.inheritedClock(shard, memory, beganS).ifPresent(clocks::add);
          return Optional.empty();
        };
    Runnable last =
        () -> {
          // The heir has no use for its own mark.
          if (shard.host().links().others().size() > 1) {
            clocks.add(shard.witnesses().othersMarks());
          }
          clocks.addAll(shard.forgotten().entries());
          ownership.bequeath(shard.heir(), clocks, List.of(), () -> emptied = true);
        };
    // They follow their logs, so the heir can run them at once.
    Legacy taskMarks = it -> Optional.of(it).filter(_ -> StoreKeys.isMarkOfTaskAtCopy(it.key()));
    Runnable tasks = () -> bequeathAll(StoreKeys.outboxes(), taskMarks, last);
    Runnable memories = () -> bequeathAll(StoreKeys.memories(), exceptClocks, tasks);
    Runnable archives =
        () ->
            bequeathAll(
                StoreKeys.archives(), page -> InheritedReceipts.archived(shard, page), memories);
    bequeathAll(
        StoreKeys.images(StoreKeys.Role.COPY),
        image -> InheritedReceipts.accounts(shard, image),
        archives);
  }

  /** Has the heir keep, as memories, what the entries under a prefix come to. */
  private void bequeathAll(byte[] prefix, Legacy legacy, Runnable nextStep) {
    bequeathRange(prefix, StoreKeys.beyond(prefix), legacy, nextStep);
  }

  private void bequeathRange(byte[] from, byte[] to, Legacy legacy, Runnable nextStep) {
    JoinedScan.run(
        shard,
        from,
        to,
        4 * PAGE_BYTES,
        page ->
            bequeath(
                page.entries().stream().flatMap(entry -> legacy.of(entry).stream()).toList(),
                List.of(),
                page,
                next -> bequeathRange(next, to, legacy, nextStep),
                nextStep));
  }

  /** Has the heir keep what one page yielded, then goes on to the next page or the next step. */
  private void bequeath(
      List<Store.Entry> memories,
      List<Moved> pointers,
      Store.Page page,
      Consumer<byte[]> nextPage,
      Runnable nextStep) {
    Runnable next =
        page.more()
            ? () -> nextPage.accept(StoreKeys.after(page.entries().getLast().key()))
            : nextStep;
    if (memories.isEmpty() && pointers.isEmpty()) {
      next.run();
    } else {
      ownership.bequeath(shard.heir(), memories, pointers, next);
    }
  }
}
