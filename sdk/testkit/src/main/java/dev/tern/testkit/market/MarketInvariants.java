package dev.tern.testkit.market;

import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.market.Books.Fate;
import dev.tern.testkit.market.Books.Gift;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The invariants of a market that has come to rest. */
final class MarketInvariants {
  private final Map<String, Books> living;
  private final Set<String> deleted;
  private final Archive.Contents archive;
  private final List<Gift> confirmedGifts;
  private final Map<String, Books> everyone = new LinkedHashMap<>();

  /** {@code deleted} are the traders that reject a read. */
  MarketInvariants(
      Map<String, Books> living,
      Set<String> deleted,
      Archive.Contents archive,
      List<Gift> confirmedGifts) {
    this.living = living;
    this.deleted = deleted;
    this.archive = archive;
    this.confirmedGifts = confirmedGifts;
    everyone.putAll(living);
    archive.graves().forEach(grave -> everyone.put(grave.key(), grave.books()));
  }

  void check() {
    deletedStaysDeleted();
    goldIsConserved();
    lettersArriveOnceAndInOrder();
    remindersFire();
  }

  private void deletedStaysDeleted() {
    List<String> buried = archive.graves().stream().map(Archive.Grave::key).toList();
    for (String key : buried) {
      require(deleted.contains(key), "DeletedStaysDeleted", key + " was buried, and lives");
      require(
          buried.indexOf(key) == buried.lastIndexOf(key),
          "DeletedStaysDeleted",
          key + " died twice");
    }
    everyone.forEach(
        (key, books) -> require(books.births <= 1, "DeletedStaysDeleted", key + " was born twice"));
  }

  private void goldIsConserved() {
    long expected = Books.OPENING_GOLD * (living.size() + deleted.size());
    long found =
        everyone.values().stream().mapToLong(books -> books.gold).sum()
            + archive.unclaimed().stream().mapToLong(Gift::amount).sum();
    require(found == expected, "GoldIsConserved", "there is " + found + " gold of " + expected);
  }

  private void lettersArriveOnceAndInOrder() {
    String name = "LettersArriveOnceAndInOrder";
    List<Gift> given = everyone.values().stream().flatMap(books -> books.given.stream()).toList();
    List<Gift> unmatched = new ArrayList<>(archive.unclaimed());
    for (Books books : everyone.values()) {
      Stream.of(books.received, books.returned).forEach(unmatched::addAll);
    }
    for (Gift gift : given) {
      require(gift.fate() != Fate.REGRETTED, name, gift + " outlived the update that threw");
      require(unmatched.remove(gift), name, gift + " ended nowhere");
    }
    require(unmatched.isEmpty(), name, unmatched + " arrived twice, or were never sent");
    confirmedGifts.forEach(gift -> require(given.contains(gift), name, gift + " was forgotten"));
    everyone.forEach(
        (to, receiver) ->
            everyone.forEach(
                (from, giver) -> {
                  List<Gift> sent =
                      giver.given.stream()
                          .filter(it -> it.to().equals(to) && it.fate() == Fate.WELCOME)
                          .toList();
                  List<Gift> taken =
                      receiver.received.stream().filter(it -> it.from().equals(from)).toList();
                  // A deleted receiver has taken those that came in time.
                  int due =
                      deleted.contains(to) ? Math.min(taken.size(), sent.size()) : sent.size();
                  require(taken.equals(sent.subList(0, due)), name, sent + " came as " + taken);
                }));
  }

  private void remindersFire() {
    String name = "RemindersFire";
    everyone.forEach(
        (key, books) -> require(books.misfired.isEmpty(), name, key + " got " + books.misfired));
    living.forEach(
        (key, books) -> {
          require(!books.doomed, name, key + " should have been deleted by now");
          books
              .pending
              .values()
              .forEach(it -> require(!it.plan().durable(), name, key + " awaits " + it));
        });
  }

  private static void require(boolean holds, String invariant, String evidence) {
    if (!holds) {
      throw new Violation(invariant, evidence);
    }
  }
}
