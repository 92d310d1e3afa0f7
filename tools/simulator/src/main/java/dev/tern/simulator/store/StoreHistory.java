package dev.tern.simulator.store;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** All that the clients were told, and the losses that two bad disks of a group excuse. */
final class StoreHistory {
  /** Something that a client asked for at one time, and was told at a later one. */
  sealed interface Answer {
    /** A shard in one life of its region, or a name in one life of the directory. */
    String subject();

    String client();

    long askedNanos();

    long heardNanos();
  }

  record Grant(
      String subject, String client, long askedNanos, long heardNanos, long epoch, long coldStart)
      implements Answer {}

  /**
   * The store read or confirmed this as the subject's state.
   *
   * @param writes the ids of the writes that it holds, in order
   */
  record View(String subject, String client, long askedNanos, long heardNanos, long[] writes)
      implements Answer {}

  /**
   * What was confirmed between the first two times may be gone, but only from the third on. It
   * takes a member that was declared gone beside an old disk, which is one bad disk too many.
   *
   * @param sinceNanos all before this was on a disk that survived
   * @param destroyedNanos when the other disks were destroyed
   * @param acceptedNanos when the operator gave the word
   */
  record AcceptedLoss(long sinceNanos, long destroyedNanos, long acceptedNanos) {
    boolean covers(Answer answer) {
      return answer.heardNanos() >= sinceNanos && answer.askedNanos() <= destroyedNanos;
    }
  }

  /** The high half of each write's id, by which it can be found on a disk. */
  static final int WRITE_MARK = 0xC0FFEE17;

  private final Map<String, List<Answer>> answers = new TreeMap<>();
  private final List<AcceptedLoss> losses = new ArrayList<>();
  private int writes;

  long newWrite() {
    return (long) WRITE_MARK << 32 | ++writes;
  }

  void add(Answer answer) {
    answers.computeIfAbsent(answer.subject(), _ -> new ArrayList<>()).add(answer);
  }

  void accept(AcceptedLoss loss) {
    losses.add(loss);
  }

  /** The writes that a subject was last shown to hold by a time. */
  long[] writesBy(String subject, long nanos) {
    for (Answer answer : answers.getOrDefault(subject, List.of()).reversed()) {
      if (answer instanceof View view && view.heardNanos() <= nanos) {
        return view.writes();
      }
    }
    return new long[0];
  }

  /**
   * The answers about one subject that must agree with each other, in the order heard. Each
   * accepted loss begins another such list, which has all the earlier answers but those that it
   * covers. A grant binds all the same unless the later ones tell of another cold start, since only
   * that makes a shard doubt its past.
   */
  List<List<Answer>> timelines() {
    List<List<Answer>> timelines = new ArrayList<>();
    for (List<Answer> all : answers.values()) {
      List<Answer> binding = all;
      for (AcceptedLoss loss : losses) {
        timelines.add(
            binding.stream().filter(it -> it.heardNanos() < loss.acceptedNanos()).toList());
        Set<Long> laterStarts = coldStartsFrom(loss.acceptedNanos(), all);
        binding =
            binding.stream()
                .filter(
                    it ->
                        !loss.covers(it)
                            || (it instanceof Grant grant
                                && laterStarts.contains(grant.coldStart())))
                .toList();
      }
      timelines.add(binding);
    }
    return timelines;
  }

  private static Set<Long> coldStartsFrom(long nanos, List<Answer> answers) {
    Set<Long> ids = new HashSet<>();
    for (Answer answer : answers) {
      if (answer instanceof Grant grant && grant.heardNanos() >= nanos) {
        ids.add(grant.coldStart());
      }
    }
    return ids;
  }
}
