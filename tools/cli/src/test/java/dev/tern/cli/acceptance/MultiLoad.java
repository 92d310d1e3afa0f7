package dev.tern.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.cli.acceptance.Reply.Status;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Callers that append to multi-instance logs without awaiting confirmation, and read them back,
 * over HTTP. A log has one caller in each region, so the region's submission order is known.
 */
final class MultiLoad implements AutoCloseable {
  private static final AtomicLong ENTRIES = new AtomicLong();

  private record Submitted(String entry, Reply reply) {}

  /** What a read showed, and how many of the caller's appends came before it. */
  private record Seen(List<String> entries, int afterSubmitted) {}

  private static final class Caller {
    final String key;
    final String region;
    final List<Submitted> submitted = new ArrayList<>();
    final List<Seen> seen = new ArrayList<>();

    /** When the latest round began in which both the append and the read were served. */
    volatile long servedNanos = Long.MIN_VALUE;

    Caller(String key, String region) {
      this.key = key;
      this.region = region;
    }
  }

  private final List<String> keys;
  private final List<Caller> callers = new CopyOnWriteArrayList<>();
  private final Workers workers = new Workers();

  MultiLoad(List<String> keys) {
    this.keys = keys;
  }

  MultiLoad callers(List<HttpEntrance> region, long meanPauseMs) {
    for (String key : keys) {
      var caller = new Caller(key, region.getFirst().node().region());
      callers.add(caller);
      workers.repeat(meanPauseMs, () -> round(caller, region));
    }
    return this;
  }

  private static void round(Caller caller, List<HttpEntrance> region) {
    long startNanos = System.nanoTime();
    String entry = caller.region + "." + ENTRIES.incrementAndGet();
    Reply append = Workers.anyOf(region).appendTentatively(caller.key, entry);
    caller.submitted.add(new Submitted(entry, append));
    Reply read = Workers.anyOf(region).view(caller.key, "tentative");
    assertThat(List.of(append, read)).noneMatch(reply -> reply.is(Status.INVALID));
    if (read.served()) {
      caller.seen.add(new Seen(read.entries(), caller.submitted.size()));
    }
    if (append.served() && read.served()) {
      caller.servedNanos = startNanos;
    }
  }

  /**
   * Waits until each of the region's callers has had an append and a read served after the moment.
   */
  long awaitAllServedSince(long momentNanos, String region) {
    Patience.until(
        "every log to be served in " + region,
        () ->
            callers.stream()
                .filter(caller -> caller.region.equals(region) && caller.servedNanos < momentNanos)
                .map(caller -> caller.key)
                .toList(),
        List::isEmpty);
    return System.nanoTime() - momentNanos;
  }

  /**
   * Stops the callers, gets the verdict of every receipt, and checks all that was seen against the
   * one order that every region must come to hold.
   *
   * @param answersFor the node to ask for a region's receipts and copies: its own, or its heir's
   */
  void assertOneOrder(Function<String, HttpEntrance> answersFor) {
    close();
    List<Set<String>> rejected =
        Patience.together(callers, caller -> rejected(caller, answersFor.apply(caller.region)));
    System.out.printf(
        "measured: %d receipts, of which %d were rejected%n",
        callers.stream()
            .flatMap(caller -> caller.submitted.stream())
            .filter(each -> each.reply.is(Status.TENTATIVE))
            .count(),
        rejected.stream().mapToInt(Set::size).sum());
    Patience.together(
        callers,
        caller -> {
          HttpEntrance entrance = answersFor.apply(caller.region);
          List<String> order =
              Patience.until(
                      "the order of " + caller.key,
                      () -> entrance.view(caller.key, "latest"),
                      Reply::served)
                  .entries();
          Patience.until(
              "the copy of %s in %s to hold the order".formatted(caller.key, caller.region),
              () -> entrance.view(caller.key, "confirmed").entries(),
              copy -> copy.size() >= order.size() && copy.subList(0, order.size()).equals(order));
          assertThat(violations(caller, rejected.get(callers.indexOf(caller)), order))
              .as("%s in %s", caller.key, caller.region)
              .isEmpty();
          return order;
        });
  }

  private static Set<String> rejected(Caller caller, HttpEntrance entrance) {
    var rejected = new HashSet<String>();
    for (Submitted each : caller.submitted) {
      if (each.reply.is(Status.TENTATIVE)) {
        Reply verdict =
            Patience.until(
                "the verdict of " + each.entry,
                () -> entrance.receipt(each.reply.detail()),
                reply -> reply.is(Status.CONFIRMED) || reply.is(Status.REJECTED));
        if (verdict.is(Status.REJECTED)) {
          rejected.add(each.entry);
        }
      }
    }
    return rejected;
  }

  private static List<String> violations(Caller caller, Set<String> rejected, List<String> order) {
    var violations = new ArrayList<String>();
    Set<String> applied = new HashSet<>(order);
    if (applied.size() != order.size()) {
      violations.add("an entry is repeated in " + order);
    }
    Map<Boolean, List<String>> mustBeApplied =
        caller.submitted.stream()
            .filter(each -> !each.reply.inDoubt())
            .collect(
                Collectors.partitioningBy(
                    each -> each.reply.served() && !rejected.contains(each.entry),
                    Collectors.mapping(Submitted::entry, Collectors.toList())));
    List<String> confirmed = mustBeApplied.get(true);
    mustBeApplied.get(false).stream()
        .filter(applied::contains)
        .forEach(entry -> violations.add("applied, though refused or rejected: " + entry));
    Set<String> confirmedSet = Set.copyOf(confirmed);
    if (!order.stream().filter(confirmedSet::contains).toList().equals(confirmed)) {
      violations.add("confirmed in the order " + confirmed + ", but the log is " + order);
    }
    for (Seen view : caller.seen) {
      List<String> own =
          caller.submitted.subList(0, view.afterSubmitted).stream()
              .map(Submitted::entry)
              .filter(confirmedSet::contains)
              .toList();
      if (!view.entries.stream().filter(confirmedSet::contains).toList().equals(own)) {
        violations.add("a view lacks or reorders its region's own " + own + ": " + view.entries);
      }
      if (!beyond(order, view.entries).stream()
          .allMatch(entry -> entry.startsWith(caller.region + "."))) {
        violations.add(
            "a view is no prefix plus its region's own: " + view.entries + " of " + order);
      }
    }
    return violations.stream().limit(3).toList();
  }

  /** What a view holds past the point where it parts from the order. */
  private static List<String> beyond(List<String> order, List<String> view) {
    int common = 0;
    while (common < Math.min(order.size(), view.size())
        && order.get(common).equals(view.get(common))) {
      common++;
    }
    return view.subList(common, view.size());
  }

  @Override
  public void close() {
    workers.close();
  }
}
