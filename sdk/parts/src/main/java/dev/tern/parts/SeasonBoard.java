package dev.tern.parts;

import dev.tern.api.Hosts;
import dev.tern.api.Letter;
import dev.tern.api.Ranking;
import dev.tern.api.Tentative;
import dev.tern.api.Tern;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One season of a leaderboard, which keeps each player's best score. Equal scores share a rank, as
 * in 1, 2, 2, 4.
 *
 * @param closes from when on posts are rejected
 */
@Hosts({BoardPartition.class, BoardCollector.class, BoardTally.class})
public record SeasonBoard(String name, Instant closes) {
  static final int PARTITIONS = 256;

  /** A player's place on the board. */
  public record Row(int rank, String player, long score) {}

  /** The season that a time lies in, of those of one length that follow each other from a start. */
  public static SeasonBoard at(Instant time, String name, Instant start, Duration length) {
    long season = Math.floorDiv(Duration.between(start, time).toMillis(), length.toMillis());
    return new SeasonBoard(name + "-" + season, start.plus(length.multipliedBy(season + 1)));
  }

  /** A post for an update to send. It is dropped if it arrives once the season has closed. */
  public Letter post(String player, long score) {
    return BoardPartitionRef.to(keyOf(player)).post(player, score, closes);
  }

  /** Gives his best score, and its rank among the others' scores of a second or two ago. */
  public CompletableFuture<Row> post(Tern tern, String player, long score) {
    return partitionOf(tern, player)
        .post(player, score, closes)
        .thenCompose(best -> rowOf(tern, player, best));
  }

  /** A post that a region which is cut off takes too. Its result is his best score there. */
  public CompletableFuture<Tentative<Long>> postTentatively(Tern tern, String player, long score) {
    return partitionOf(tern, player).tentatively().post(player, score, closes);
  }

  public CompletableFuture<Void> remove(Tern tern, String player) {
    return partitionOf(tern, player).remove(player);
  }

  /** As after a post. It is empty if he has no score. */
  public CompletableFuture<Optional<Row>> rowOf(Tern tern, String player) {
    return ifScored(
        tern, player, Optional.empty(), best -> rowOf(tern, player, best).thenApply(Optional::of));
  }

  /** Up to a thousand. It asks every partition. */
  public CompletableFuture<List<Row>> top(Tern tern, int count) {
    return rowsAround(tern, Partitions.TOP, 0, count);
  }

  /** The player, with so many on each side, or nothing. It asks every partition twice. */
  public CompletableFuture<List<Row>> around(Tern tern, String player, int each) {
    return ifScored(
        tern,
        player,
        List.of(),
        best -> rowsAround(tern, new Ranking.Entry(player, best), each, each + 1));
  }

  private <T> CompletableFuture<T> ifScored(
      Tern tern, String player, T otherwise, Function<Long, CompletableFuture<T>> then) {
    return partitionOf(tern, player)
        .scoreOf(player)
        .thenCompose(best -> best.map(then).orElse(CompletableFuture.completedFuture(otherwise)));
  }

  private CompletableFuture<Row> rowOf(Tern tern, String player, long score) {
    return Partitions.askAll(
            BoardTally.COUNT, it -> BoardTallyRef.of(tern, name + "." + it).countAbove(score))
        .thenCompose(
            counts ->
                counts.contains(Optional.empty())
                    ? countsAbove(tern, score)
                    : CompletableFuture.completedFuture(
                        counts.stream().map(Optional::get).toList()))
        .thenApply(counts -> new Row(1 + sum(counts), player, score));
  }

  private CompletableFuture<List<Integer>> countsAbove(Tern tern, long score) {
    return Partitions.askAll(PARTITIONS, it -> partition(tern, it).countAbove(score));
  }

  private CompletableFuture<List<Row>> rowsAround(
      Tern tern, Ranking.Entry middle, int above, int from) {
    return Partitions.askAll(PARTITIONS, it -> partition(tern, it).around(middle, above, from))
        .thenCompose(
            windows -> {
              List<Ranking.Entry> all =
                  windows.stream()
                      .flatMap(it -> it.entries().stream())
                      .sorted(Partitions.BEST_FIRST)
                      .toList();
              int at =
                  (int)
                      all.stream()
                          .filter(it -> Partitions.BEST_FIRST.compare(it, middle) < 0)
                          .count();
              int first = Math.max(0, at - above);
              int skipped =
                  sum(windows.stream().map(BoardPartition.Window::before).toList()) - (at - first);
              return ranked(tern, all.subList(first, Math.min(all.size(), at + from)), skipped);
            });
  }

  /** The first entry may share its rank with some of those that were skipped. */
  private CompletableFuture<List<Row>> ranked(Tern tern, List<Ranking.Entry> entries, int skipped) {
    CompletableFuture<List<Integer>> above =
        skipped == 0 || entries.isEmpty()
            ? CompletableFuture.completedFuture(List.of())
            : countsAbove(tern, entries.getFirst().score());
    return above.thenApply(
        counts -> {
          List<Row> rows = new ArrayList<>();
          int rank = 1 + sum(counts);
          for (Ranking.Entry entry : entries) {
            if (!rows.isEmpty() && entry.score() != rows.getLast().score()) {
              rank = 1 + skipped + rows.size();
            }
            rows.add(new Row(rank, entry.name(), entry.score()));
          }
          return rows;
        });
  }

  private static int sum(List<Integer> counts) {
    return counts.stream().mapToInt(it -> it).sum();
  }

  private BoardPartitionRef partition(Tern tern, int number) {
    return BoardPartitionRef.of(tern, name + "." + number);
  }

  private BoardPartitionRef partitionOf(Tern tern, String player) {
    return BoardPartitionRef.of(tern, keyOf(player));
  }

  private String keyOf(String player) {
    return name + "." + Partitions.of(player.hashCode(), PARTITIONS);
  }
}
