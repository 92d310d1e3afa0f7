package dev.tern.api.spi.weave;

import static java.lang.constant.ConstantDescs.CD_int;
import static java.util.stream.Collectors.groupingBy;

import dev.tern.api.spi.weave.CapturedSources.Value;
import dev.tern.api.spi.weave.TaskWalk.Way;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Says which captured values can tell one task's pieces of work apart. A value is <i>steady</i> if
 * all pieces of that code in one run capture the very same. It then chooses none of them, so it may
 * differ in the next run.
 *
 * <p>What is not understood is not steady.
 */
public final class TaskPieces {
  /**
   * What is known of one captured value.
   *
   * @param making a hash of the code that makes it if it is steady, and otherwise 0
   * @param source as {@link CapturedSources} has it, with each helper's arguments known
   */
  public record Capture(int making, int source) {}

  /**
   * What is known of the pieces of one code.
   *
   * @param isProven false if the task's context gets to code that could not be followed
   * @param isOnly whether a run makes at most one
   * @param isLone whether that is in the task's own method
   * @param hasIndex whether they differ in a number, which may pick from a steady value
   * @param operations hashes the body together with the code that makes its values
   */
  public record Piece(
      List<Capture> captures,
      boolean isProven,
      boolean isOnly,
      boolean isLone,
      boolean hasIndex,
      int operations) {
    public static final Piece UNKNOWN = new Piece(List.of(), false, false, false, false, 0);
  }

  private record Written(String method, int code) {}

  private static final ClassValue<Map<String, TaskPieces>> BY_ACTOR =
      new ClassValue<>() {
        @Override
        protected Map<String, TaskPieces> computeValue(Class<?> actor) {
          return new ConcurrentHashMap<>();
        }
      };

  private final Map<Written, Piece> pieces = new HashMap<>();

  private TaskPieces(Class<?> actor, String task) {
    TaskWalk walk = new TaskWalk(actor, task);
    String own = WorkSite.withoutPackage(actor.getName()) + "." + task;
    for (List<Way> ways : walk.ways().stream().collect(groupingBy(Way::code)).values()) {
      for (Way way : ways) {
        pieces.computeIfAbsent(
            new Written(way.method(), way.code()),
            _ -> pieceOf(way, ways, walk.isWhole(), way.method().equals(own)));
      }
    }
  }

  /** The first call for a task reads its class files. */
  public static TaskPieces of(Class<?> actor, String task) {
    return BY_ACTOR.get(actor).computeIfAbsent(task, _ -> new TaskPieces(actor, task));
  }

  public Piece at(WorkSite site) {
    return pieces.getOrDefault(new Written(site.method(), site.code()), Piece.UNKNOWN);
  }

  private static Piece pieceOf(Way way, List<Way> all, boolean isProven, boolean isOwn) {
    if (all.stream().anyMatch(it -> it.method().equals(way.method()) && !hasTypesOf(way, it))) {
      return Piece.UNKNOWN;
    }
    List<Way> alike = all.stream().filter(it -> hasTypesOf(way, it)).toList();
    List<Capture> captures =
        IntStream.range(0, way.captured().size()).mapToObj(i -> captureOf(alike, i)).toList();
    boolean isOnly = isProven && all.size() == 1 && way.isOnce();
    boolean hasIndex =
        IntStream.range(0, captures.size())
            .anyMatch(
                i -> captures.get(i).making == 0 && way.types().parameterType(i).equals(CD_int));
    Set<Integer> operations = new HashSet<>(way.operations());
    way.captured().forEach(it -> operations.addAll(it.operations()));
    return new Piece(captures, isProven, isOnly, isOnly && isOwn, hasIndex, hashOf(operations));
  }

  private static boolean hasTypesOf(Way way, Way other) {
    return way.types().equals(other.types());
  }

  private static Capture captureOf(List<Way> ways, int place) {
    Value first = ways.getFirst().captured().get(place);
    boolean isSteady =
        first.isMadeOnce() && ways.stream().allMatch(it -> it.captured().get(place).equals(first));
    int[] sources =
        ways.stream()
            .mapToInt(it -> it.captured().get(place).sourceAmong(it.captured(), it.types()))
            .distinct()
            .toArray();
    return new Capture(
        isSteady ? hashOf(first.operations()) : 0, sources.length == 1 ? sources[0] : 0);
  }

  private static int hashOf(Set<Integer> operations) {
    return operations.stream().sorted().reduce(1, CodeHashes::mix);
  }
}
