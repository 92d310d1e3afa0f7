package dev.tern.simulator.store;

import dev.tern.simulator.store.StoreHistory.Answer;
import dev.tern.simulator.store.StoreHistory.Grant;
import dev.tern.simulator.store.StoreHistory.View;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.world.World;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Something that holds for the answers about any one shard or name. */
interface StoreInvariant {
  static List<StoreInvariant> all() {
    return List.of(new NoFork(), new ConfirmedIsKept(), new EpochGrantedOnce());
  }

  /** Throws a {@link Violation} if the answers, in the order heard, break this invariant. */
  void check(List<Answer> answers);

  /** Of any two states that were shown or confirmed, one is the beginning of the other. */
  final class NoFork implements StoreInvariant {
    @Override
    public void check(List<Answer> answers) {
      View longest = null;
      for (View view : only(View.class, answers)) {
        if (longest != null) {
          int at = Arrays.mismatch(longest.writes(), view.writes());
          if (at >= 0 && at < Math.min(longest.writes().length, view.writes().length)) {
            throw broken(this, longest, view, "they differ from write " + (at + 1) + " on");
          }
        }
        longest =
            longest == null || view.writes().length > longest.writes().length ? view : longest;
      }
    }
  }

  /** No answer lacks a write that anybody had been told of before it was asked for. */
  final class ConfirmedIsKept implements StoreInvariant {
    @Override
    public void check(List<Answer> answers) {
      requireOrder(
          this,
          only(View.class, answers),
          Comparator.comparingInt(view -> view.writes().length),
          "confirmed writes were lost, or read stale");
    }
  }

  /** No two fences get one epoch, and a later fence gets a higher one. */
  final class EpochGrantedOnce implements StoreInvariant {
    @Override
    public void check(List<Answer> answers) {
      List<Grant> grants = only(Grant.class, answers);
      Map<Long, Grant> holders = new HashMap<>();
      for (Grant grant : grants) {
        if (holders.put(grant.epoch(), grant) instanceof Grant earlier) {
          throw broken(this, earlier, grant, "an epoch was granted twice");
        }
      }
      requireOrder(this, grants, Comparator.comparingLong(Grant::epoch), "the epochs went back");
    }
  }

  /** No answer is less than one that had been heard before it was asked for. */
  private static <T extends Answer> void requireOrder(
      StoreInvariant invariant, List<T> answers, Comparator<T> order, String problem) {
    NavigableMap<Long, T> greatestBy = new TreeMap<>();
    for (T answer : answers) {
      Map.Entry<Long, T> known = greatestBy.lowerEntry(answer.askedNanos());
      if (known != null && order.compare(answer, known.getValue()) < 0) {
        throw broken(invariant, known.getValue(), answer, problem);
      }
      if (greatestBy.isEmpty() || order.compare(answer, greatestBy.lastEntry().getValue()) > 0) {
        greatestBy.put(answer.heardNanos(), answer);
      }
    }
  }

  private static <T> List<T> only(Class<T> kind, List<Answer> answers) {
    return answers.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  private static Violation broken(
      StoreInvariant invariant, Answer first, Answer second, String problem) {
    return new Violation(
        invariant.getClass().getSimpleName(),
        "of %s, %s, and then %s: %s"
            .formatted(first.subject(), describe(first), describe(second), problem));
  }

  private static String describe(Answer answer) {
    String told =
        switch (answer) {
          case Grant grant -> "epoch " + grant.epoch();
          case View view -> view.writes().length + " writes";
        };
    return "%s asked at %d ms and was told %s at %d ms"
        .formatted(
            answer.client(), answer.askedNanos() / World.MS, told, answer.heardNanos() / World.MS);
  }
}
