package dev.tern.store.raft.group.guard;

import dev.tern.core.port.Address;
import dev.tern.store.raft.group.guard.Standing.Role;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides when a restarted replica has heard enough. The replica cannot tell that its disk is old,
 * so it takes for granted that it has forgotten votes and entries, and recovers both from those who
 * shared a majority with it. journal/replica-guard.md has the argument.
 *
 * @param founders who found the group if nobody has ever heard of it; unknown for a joiner
 */
public record Guard(Address self, Roster founders) {
  /**
   * @param others answers to questions that this run of the replica asked
   * @param oldVotesExpired whether those questions left so long after the restart that no vote from
   *     before it can still help to win an election
   */
  public Verdict weigh(Standing own, Map<Address, Standing> others, boolean oldVotesExpired) {
    Map<Address, Standing> answers = new HashMap<>(others);
    answers.put(self, own);
    Roster roster = newestRoster(answers);
    if (!roster.isKnown()) {
      return new Verdict.Wait("waiting for a member of the group to answer");
    }
    Set<Address> gone = new HashSet<>();
    answers.values().forEach(answer -> gone.addAll(answer.gone()));
    Set<Address> everyone = roster.everyone();
    long term = 0;
    Position mark = Position.NONE;
    for (Standing answer : answers.values()) {
      mark = mark.max(answer.log());
    }
    answers.keySet().retainAll(everyone);
    for (Standing answer : answers.values()) {
      term = Math.max(term, answer.term());
    }
    boolean led = isLed(answers, term);
    Verdict admit = new Verdict.Admit(Math.max(term, own.term()), mark, roster, !led);

    List<Address> silent =
        everyone.stream().filter(one -> !answers.containsKey(one) && !gone.contains(one)).toList();
    if (silent.isEmpty()) {
      return led ? admit : unlessEntriesAreLost(admit, roster, answers, gone, mark);
    }
    Predicate<Address> remembers =
        one -> answers.containsKey(one) && answers.get(one).role() != Role.RETURNING;
    boolean cannotHaveVoted = oldVotesExpired || !everyone.contains(self);
    if (led && cannotHaveVoted && roster.meetsEveryMajority(remembers)) {
      return admit;
    }
    return new Verdict.Wait(
        "waiting for " + silent + " to answer: start it, or declare it gone if it never will");
  }

  /** The disk and the configuration may both be out of date; the best log is not. */
  private Roster newestRoster(Map<Address, Standing> answers) {
    return answers.values().stream()
        .filter(answer -> answer.roster().isKnown())
        .max(Comparator.comparing(Standing::log))
        .map(Standing::roster)
        .orElse(founders);
  }

  private static boolean isLed(Map<Address, Standing> answers, long term) {
    return answers.values().stream().anyMatch(it -> it.role() == Role.LEADING && it.term() == term);
  }

  /**
   * While the damaged and the empty are a minority, every committed entry is on a sound disk. Once
   * they are not, an entry that only a damaged disk remembers may have been committed.
   */
  private static Verdict unlessEntriesAreLost(
      Verdict admit,
      Roster roster,
      Map<Address, Standing> answers,
      Set<Address> gone,
      Position mark) {
    Predicate<Address> sound =
        one ->
            answers.containsKey(one)
                && answers.get(one).lost().equals(Position.NONE)
                && !answers.get(one).log().equals(Position.NONE);
    if (roster.meetsEveryMajority(sound)) {
      return admit;
    }
    for (Map.Entry<Address, Standing> answer : answers.entrySet()) {
      if (!mark.reaches(answer.getValue().lost()) && !gone.contains(answer.getKey())) {
        String reason =
            answer.getKey()
                + " held "
                + answer.getValue().lost()
                + " before its disk was damaged, and no member has it now: if it cannot be salvaged,"
                + " restore a backup, or declare that member gone to accept the loss";
        return new Verdict.Mend(reason, roster);
      }
    }
    return admit;
  }
}
