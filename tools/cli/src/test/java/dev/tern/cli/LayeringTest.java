package dev.tern.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.equivalentTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnitAccess;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import dev.tern.api.spi.TaskHooks;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The shape of the code base: which way imports point, and what the protocols may touch. */
class LayeringTest {
  /** From the top down. A package may use its own layer and those below it. */
  private static final List<List<String>> LAYERS =
      List.of(
          List.of("cli", "runner"),
          List.of("bench", "lanternfall", "simulator"),
          List.of("local"),
          List.of("server", "testkit"),
          List.of("client", "recovery", "store"),
          List.of("transport"),
          List.of("core"),
          List.of("codegen", "parts"),
          List.of("api"));

  /** The one cycle that is meant: the API, and what its generated code calls. */
  private static final Set<String> API = Set.of("api", "api.spi", "api.spi.codec");

  /** Calls whose outcome the simulator's seed would not decide, as {@code Class.method/arity}. */
  private static final Pattern UNREPEATABLE =
      Pattern.compile(
          String.join(
              "|",
              "System\\.(currentTimeMillis|nanoTime|identityHashCode|getenv)/.",
              "(Instant|Local\\w+|Zoned\\w+|Offset\\w+)\\.now/.",
              "(Clock|InstantSource)\\.system\\w*/.",
              "(Random|SplittableRandom|Date)\\.<init>/0",
              "(Math\\.random|UUID\\.randomUUID|RandomGenerator\\.getDefault)/0",
              "Collections\\.shuffle/1",
              "\\w+\\.(parallel|parallelStream|wait)/.",
              "CompletableFuture\\.(\\w+Async|\\w+Timeout|delayedExecutor)/."));

  private static final JavaClasses TERN =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("dev.tern");

  @Test
  void everyClassIsInALayer() {
    classes().should().resideInAnyPackage(packagesOf(LAYERS)).check(TERN);
  }

  @Test
  void importsPointDown() {
    for (int layer = 1; layer < LAYERS.size(); layer++) {
      noClasses()
          .that()
          .resideInAnyPackage(packagesOf(LAYERS.subList(layer, layer + 1)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(packagesOf(LAYERS.subList(0, layer)))
          .check(TERN);
    }
  }

  @Test
  void noSimpleNameIsUsedTwice() {
    Map<String, List<String>> packagesByName =
        TERN.stream()
            .filter(type -> type.isTopLevelClass() && !type.getSimpleName().equals("package-info"))
            .collect(
                groupingBy(JavaClass::getSimpleName, mapping(JavaClass::getPackageName, toList())));

    assertThat(packagesByName.entrySet()).filteredOn(it -> it.getValue().size() > 1).isEmpty();
  }

  @Test
  void packagesFormNoCycle() {
    slices().assignedFrom(new PackageOrApi()).should().beFreeOfCycles().check(TERN);
  }

  @Test
  void theCoreHasNoThreadsSocketsOrFiles() {
    noClasses()
        .that()
        .resideInAPackage("dev.tern.core..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "(java\\.net|java\\.nio\\.(channels|file)|io\\.netty|java\\.util\\.concurrent\\.locks)\\..*"
                + "|java\\.io\\.(File|RandomAccessFile).*"
                + "|.*\\.(Thread|Executors?|\\w*ExecutorService|ForkJoinPool)|java\\.util\\.Timer"
                + "|.*\\.(ThreadLocalRandom|SecureRandom)")
        .because("they come through ports, so that the simulator runs the code that ships")
        .check(TERN);
  }

  @Test
  void theCoreHasNoClockOrUnseededRandomness() {
    noClasses()
        .that()
        .resideInAPackage("dev.tern.core..")
        .should()
        .accessTargetWhere(
            describe(
                "the outcome differs from run to run",
                access -> access instanceof JavaCodeUnitAccess<?> call && isUnrepeatable(call)))
        .because("one seed must always give one run")
        .check(TERN);
  }

  @Test
  void theSampleUsesOnlyThePublicApi() {
    noClasses()
        .that()
        .resideInAPackage("dev.tern.lanternfall..")
        .should()
        .dependOnClassesThat(
            resideInAPackage("dev.tern..")
                .and(
                    not(
                        resideInAnyPackage(
                            "dev.tern.api..", "dev.tern.parts..", "dev.tern.lanternfall.."))))
        .check(TERN);
    noClasses()
        .that()
        .resideInAPackage("dev.tern.lanternfall..")
        .and()
        .haveNameNotMatching(".*(Ref|Type)(\\$.*)?")
        .should()
        .dependOnClassesThat(
            resideInAnyPackage("dev.tern.api.spi..").and(not(equivalentTo(TaskHooks.class))))
        .because("only generated code needs it, and the calls that the compiler weaves in")
        .check(TERN);
  }

  private static boolean isUnrepeatable(JavaCodeUnitAccess<?> call) {
    String key =
        "%s.%s/%d"
            .formatted(
                call.getTargetOwner().getSimpleName(),
                call.getName(),
                call.getTarget().getRawParameterTypes().size());
    return call.getTargetOwner().getName().startsWith("java.")
        && UNREPEATABLE.matcher(key).matches();
  }

  private static String[] packagesOf(List<List<String>> layers) {
    return layers.stream()
        .flatMap(Collection::stream)
        .map(name -> "dev.tern." + name + "..")
        .toArray(String[]::new);
  }

  private static final class PackageOrApi implements SliceAssignment {
    @Override
    public SliceIdentifier getIdentifierOf(JavaClass type) {
      if (!type.getPackageName().startsWith("dev.tern.")) {
        return SliceIdentifier.ignore();
      }
      String name = type.getPackageName().substring("dev.tern.".length());
      return SliceIdentifier.of(API.contains(name) ? "api" : name);
    }

    @Override
    public String getDescription() {
      return "packages";
    }
  }
}
