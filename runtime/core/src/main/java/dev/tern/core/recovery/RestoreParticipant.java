package dev.tern.core.recovery;

import static java.util.Objects.requireNonNull;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.Check;
import dev.tern.core.copy.Copy;
import dev.tern.core.directory.Claim;
import dev.tern.core.directory.DirectoryCheck;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.ownership.OwnershipRecord;
import dev.tern.core.ownership.ShardClaims;
import dev.tern.core.port.Result;
import dev.tern.core.schema.Catalog;
import dev.tern.core.sequencer.Sequencer;
import dev.tern.core.sequencer.VerdictPage;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Store;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A shard's part in one attempt at a restore: it says what it knows, and takes what is found. */
final class RestoreParticipant extends ShardReader {
  static final RecoveryResponse OVERTAKEN =
      new RecoveryResponse.Trouble(
          "another restore has overtaken this one; if that fails, repeat the command", true);

  private static final int LOOK_EVERY_MS = 20;

  /** Well within the time for which the operator's command awaits an answer. */
  private static final int ORDER_WITHIN_MS = 5000;

  private final ShardContents contents;
  private final Catalog catalog;
  private final RecoveryRequest.Survey attempt;
  private final Set<ActorId> erased = new HashSet<>();

  RestoreParticipant(ShardContents contents, Catalog catalog, RecoveryRequest.Survey attempt) {
    super(
        contents.shard(),
        List.of(
            StoreKeys.erasureMark(),
            StoreKeys.images(StoreKeys.Role.HOME),
            StoreKeys.images(StoreKeys.Role.COPY)));
    this.contents = contents;
    this.catalog = catalog;
    this.attempt = attempt;
  }

  /** Whether the attempt that this is part of has ended, or a later one has begun. */
  boolean overtaken() {
    return !topology().recovering() || topology().era() != attempt.era();
  }

  void start(Consumer<RecoveryResponse> answer) {
    shard.meta().joinRestore(topology());
    shard.afterCommit(() -> turn(0, answer));
  }

  @Override
  protected void read(Consumer<RecoveryResponse> answer) {
    // A copy may have taken a lost sequencer's news, and not yet have saved it.
    List<LocationReport> awake =
        pagesAsked() > 1
            ? List.of()
            : contents.copies().active().stream()
                .map(
                    copy ->
                        new LocationReport(copy.id(), LocationReport.Kind.COPY, copy.sequencer()))
                .toList();
    scan(
        entries -> {
          entries.stream()
              .filter(it -> StoreKeys.isErasure(it.key()))
              .forEach(it -> erased.add(StoreKeys.actorOf(it.key())));
          Stream<LocationReport> stored =
              entries.stream()
                  .filter(it -> !StoreKeys.ofErasures(it.key()))
                  .map(RestoreParticipant::sighting);
          List<LocationReport> seen =
              Stream.concat(awake.stream(), stored).filter(this::matters).toList();
          answer.accept(new RecoveryResponse.Sightings(id, !scanned(), seen));
        });
  }

  private static LocationReport sighting(Store.Entry stored) {
    return StoreKeys.ofHome(stored.key())
        ? LocationReport.ofHome(stored)
        : new LocationReport(
            StoreKeys.actorOf(stored.key()),
            LocationReport.Kind.COPY,
            Copy.sequencerIn(stored.value()));
  }

  /**
   * An actor in its first generation was never in a lost region, unless that is where it is. One
   * that is erased is reported all the same, or it would be installed elsewhere too.
   */
  private boolean matters(LocationReport sighting) {
    Location location = sighting.location();
    return sighting.kind() == LocationReport.Kind.COPY
        || location.generation() > 1
        || erased.contains(sighting.actor())
        || topology().passesLoss(location.region());
  }

  void install(ShardMessage parcel, Consumer<RecoveryResponse> answer) {
    if (overtaken()) {
      answer.accept(OVERTAKEN);
    } else if (shard.storeTrouble() instanceof Answer.Refused trouble) {
      answer.accept(new RecoveryResponse.Trouble(trouble.reason(), false));
    } else if (parcel instanceof ShardMessage.Handover actor) {
      revive(actor, answer);
    } else if (parcel instanceof ShardMessage.Bequest bequest) {
      inherit(bequest, answer);
    } else {
      answer.accept(
          new RecoveryResponse.Trouble("only actors and bequests can be installed", true));
    }
  }

  private void revive(ShardMessage.Handover actor, Consumer<RecoveryResponse> answer) {
    if (!hosts(actor.actor(), answer)) {
      return;
    }
    Check.that(!shard.sealed(), "a shard was sealed during a restore that gives it actors");
    visit(
        actor.actor(),
        answer,
        home -> {
          if (attempt.together()) {
            home.install(actor);
          } else {
            home.installDoubtingEffects(actor, List.of());
          }
          shard.afterCommit(() -> answer.accept(new RecoveryResponse.Done()));
        });
  }

  /**
   * The parts share the batch that brings the actor, so a repeat of this finds it and does nothing.
   */
  void redo(RecoveryRequest.Redo redo, Consumer<RecoveryResponse> answer) {
    if (!hosts(redo.actor(), answer)) {
      return;
    }
    visit(
        redo.actor(),
        answer,
        home -> {
          home.installDoubtingEffects(redo.handover(), redo.missed());
          shard.afterCommit(() -> answer.accept(new RecoveryResponse.Done()));
        });
  }

  void order(RecoveryRequest.Order journal, Consumer<RecoveryResponse> answer) {
    if (hosts(journal.actor(), answer)) {
      order(journal, ORDER_WITHIN_MS, answer);
    }
  }

  /** The batches are offered at each look, since a sequencer drops those that find no room. */
  private void order(RecoveryRequest.Order journal, int leftMs, Consumer<RecoveryResponse> answer) {
    visit(
        journal.actor(),
        answer,
        home -> {
          home.create(true);
          if (!(home.sequencer() instanceof Sequencer sequencer)) {
            answer.accept(new RecoveryResponse.Verdicts(false, List.of()));
            return;
          }
          int region = journal.region();
          boolean all = sequencer.feed().position(region) >= journal.batches().getLast().first();
          if (all || leftMs <= 0) {
            long first = journal.batches().getFirst().first();
            long last = journal.batches().getLast().last();
            List<VerdictPage> pages =
                sequencer.feed().untaken(region).stream()
                    .filter(it -> it.last() >= first && it.first() <= last)
                    .toList();
            shard.afterCommit(() -> answer.accept(new RecoveryResponse.Verdicts(all, pages)));
          } else {
            sequencer.submitForLost(region, journal.batches());
            shard.schedule(LOOK_EVERY_MS, () -> order(journal, leftMs - LOOK_EVERY_MS, answer));
          }
        });
  }

  /**
   * Makes sure that a new directory never gives away a name that the former cluster used, whether
   * or not its actor was found. The heir is left a pointer to each, and the claim leads to the
   * heir.
   */
  private void reserveName(
      ShardMessage.Moved pointer, Runnable then, Consumer<RecoveryResponse> answer) {
    if (!topology().awaitsDirectory() || pointer.actor().birthRegion() != 0) {
      then.run();
      return;
    }
    ShardClaims claims = contents.ownership().claims();
    claims.claim(
        pointer.actor(),
        Topology.FIRST_REGION,
        result -> {
          if (result instanceof Result.Ok<Claim>(Claim claim) && claim.binding()) {
            shard.run(() -> claims.store(claim.position()));
            shard.run(then);
          } else {
            String reason =
                result instanceof Result.Failed<Claim> it ? it.reason() : DirectoryCheck.UNFINISHED;
            answer.accept(new RecoveryResponse.Trouble(reason, false));
          }
        });
  }

  private void inherit(ShardMessage.Bequest bequest, Consumer<RecoveryResponse> answer) {
    if (!bequest.pointers().stream().allMatch(pointer -> hosts(pointer.actor(), answer))) {
      return;
    }
    shard.outcomes().inherit(bequest.memories());
    int[] unsaved = {1};
    Runnable saved =
        () -> {
          if (--unsaved[0] == 0) {
            shard.afterCommit(() -> answer.accept(new RecoveryResponse.Done()));
          }
        };
    for (ShardMessage.Moved pointer : bequest.pointers()) {
      unsaved[0]++;
      visit(
          pointer.actor(),
          answer,
          home -> {
            home.inherit(pointer.location());
            tellCopy(pointer, () -> reserveName(pointer, saved, answer));
          });
    }
    saved.run();
  }

  /** A later attempt may survey the shard while the actor loads, and would not see the change. */
  private void visit(
      ActorId actor, Consumer<RecoveryResponse> answer, Consumer<OwnershipRecord> change) {
    contents
        .ownership()
        .visit(
            actor,
            home -> {
              if (overtaken()) {
                answer.accept(OVERTAKEN);
              } else {
                change.accept(home);
              }
            });
  }

  private void tellCopy(ShardMessage.Moved pointer, Runnable then) {
    ActorType<?> type = requireNonNull(catalog.type(pointer.actor().type()));
    if (type.instances() == Instances.SINGLE) {
      then.run();
      return;
    }
    Copy copy = contents.copies().activate(type, pointer.actor());
    copy.submit(
        () -> {
          copy.learn(pointer.location());
          then.run();
        });
  }

  private boolean hosts(ActorId actor, Consumer<RecoveryResponse> answer) {
    boolean known = catalog.type(actor.type()) != null;
    if (!known) {
      answer.accept(
          new RecoveryResponse.Trouble(
              "the build here lacks the type of actor " + actor + "; deploy one that has it",
              true));
    }
    return known;
  }

  private Topology topology() {
    return shard.host().cluster().topology();
  }
}
