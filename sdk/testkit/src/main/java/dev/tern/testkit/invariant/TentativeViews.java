package dev.tern.testkit.invariant;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.testkit.history.ActorHistory;
import dev.tern.testkit.history.ActorHistory.Update;
import dev.tern.testkit.history.History;
import dev.tern.testkit.history.Intent;
import dev.tern.testkit.history.ObservedAnswer;
import dev.tern.testkit.history.Operation;
import dev.tern.testkit.probe.Sight;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Promise 3. A tentative view is a prefix of the confirmed order plus its own region's tentative
 * updates, all of them, in submission order. The confirmed order keeps that order too.
 */
final class TentativeViews implements Invariant {
  /** Where a region's copy placed an update, in one epoch. */
  private record Place(Update update, long epoch, long position, long heardNanos) {
    String region() {
      return update.first().sentFrom();
    }
  }

  @Override
  public void check(ActorHistory actor, History history) {
    Map<Long, Place> places = new LinkedHashMap<>();
    for (Update update : actor.updates().values()) {
      for (ObservedAnswer heard : update.first().heard()) {
        if (update.sentOnce()
            && heard.answer() instanceof Answer.Tentative it
            && heard.sight() != null) {
          places.put(
              update.append().tag(), new Place(update, it.epoch(), it.position(), heard.nanos()));
        }
      }
    }
    checkConfirmedOrder(actor, places);
    Map<Long, Map<Long, Place>> placesByEpoch = new HashMap<>();
    for (Operation operation : actor.operations()) {
      for (ObservedAnswer heard : operation.heard()) {
        Sight sight = heard.sight();
        if (heard.answer() instanceof Answer.Tentative view && sight != null) {
          require(actor.subject().multi(), "%s is a call on a single-instance actor", operation);
          require(
              !operation.intent().equals(new Intent.Read(View.CONFIRMED)),
              "%s asked for confirmed state",
              operation);
          List<Long> suffix = suffix(actor, operation, view, sight.log());
          checkOwn(actor, history, operation, suffix);
          Map<Long, Place> known =
              placesByEpoch.computeIfAbsent(
                  view.epoch(), epoch -> withResent(actor, places, epoch));
          checkSubmissionOrder(operation, view, suffix, known);
          checkComplete(actor, operation, view, sight.log(), known);
        }
      }
    }
  }

  /**
   * An update that was sent more than once may have been lost with one epoch and accepted by
   * another. But within an epoch that is known to have placed it, it is held to that place.
   */
  private static Map<Long, Place> withResent(
      ActorHistory actor, Map<Long, Place> sentOnce, long epoch) {
    Map<Long, Place> places = new LinkedHashMap<>(sentOnce);
    for (Update update : actor.updates().values()) {
      for (Operation operation : update.operations()) {
        for (ObservedAnswer heard : operation.heard()) {
          if (heard.answer() instanceof Answer.Tentative it
              && it.epoch() == epoch
              && heard.sight() != null
              && operation.region().equals(update.first().region())) {
            places.putIfAbsent(
                update.append().tag(), new Place(update, epoch, it.position(), heard.nanos()));
          }
        }
      }
    }
    return places;
  }

  private List<Long> suffix(
      ActorHistory actor, Operation viewer, Answer.Tentative view, List<Long> log) {
    int version = (int) view.version();
    require(
        version <= Math.min(log.size(), actor.order().size())
            && log.subList(0, version).equals(actor.order().subList(0, version)),
        "%s does not rest on a prefix of %s",
        viewer,
        actor.order());
    require(new HashSet<>(log).size() == log.size(), "%s shows an update twice", viewer);
    if (viewer.intent() instanceof Intent.Append it) {
      require(
          log.size() > version && log.getLast() == it.tag(),
          "%s does not end with its own update",
          viewer);
    }
    return log.subList(version, log.size());
  }

  private void checkOwn(ActorHistory actor, History history, Operation viewer, List<Long> suffix) {
    for (long tag : suffix) {
      Update update = actor.updates().get(tag);
      require(
          update != null && history.answersFor(viewer.region(), update.first().sentFrom()),
          "%s shows the foreign tentative update %s",
          viewer,
          update);
    }
  }

  private void checkSubmissionOrder(
      Operation viewer, Answer.Tentative view, List<Long> suffix, Map<Long, Place> places) {
    long previous = 0;
    for (long tag : suffix) {
      Place place = places.get(tag);
      if (place != null && place.region().equals(viewer.region())) {
        require(
            place.position() > previous && place.position() <= view.position(),
            "%s shows %s out of order",
            viewer,
            place);
        previous = place.position();
      }
    }
  }

  /**
   * A host that has been replaced may not know it yet, so a view owes only what its epoch follows.
   */
  private void checkComplete(
      ActorHistory actor,
      Operation viewer,
      Answer.Tentative view,
      List<Long> log,
      Map<Long, Place> places) {
    // A repeat or an inquiry is given the first answer again.
    long sinceNanos =
        switch (viewer.intent()) {
          case Intent.Append it -> firstChanceNanos(actor.updates().get(it.tag()));
          case Intent.Inquire it -> firstChanceNanos(actor.updates().get(it.tag()));
          case Intent.Read _ -> viewer.startNanos();
        };
    Set<Long> shown = new HashSet<>(log);
    for (Place place : places.values()) {
      Intent.Append append = place.update().append();
      boolean owed =
          place.region().equals(viewer.region())
              && place.epoch() <= view.epoch()
              && place.heardNanos() < sinceNanos
              && append.appliesAt(0)
              && append.appliesAt(1)
              && actor.versionOf(append.tag()) > 0;
      require(
          !owed || shown.contains(append.tag()), "%s lacks its region's earlier %s", viewer, place);
    }
  }

  /**
   * A refusal is not remembered, so no answer is older than the first call that was not refused.
   */
  private static long firstChanceNanos(Update update) {
    return update.operations().stream()
        .filter(it -> it.heard(Answer.Refused.class).isEmpty())
        .findFirst()
        .orElse(update.first())
        .startNanos();
  }

  private void checkConfirmedOrder(ActorHistory actor, Map<Long, Place> places) {
    Map<String, Place> previousOfRegion = new HashMap<>();
    for (long tag : actor.order()) {
      Place place = places.get(tag);
      Place previous = place == null ? null : previousOfRegion.put(place.region(), place);
      if (previous != null) {
        require(
            previous.epoch() <= place.epoch() && previous.position() < place.position(),
            "%s was confirmed before %s",
            previous,
            place);
      }
    }
  }
}
