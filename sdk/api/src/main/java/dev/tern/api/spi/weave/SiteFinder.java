package dev.tern.api.spi.weave;

import dev.tern.api.spi.weave.CapturedSources.Value;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;

/**
 * Finds the {@link WorkSite}s of one class. Each {@code Callable} has one. In code that has a
 * task's context so has any other lambda, since a helper may do it as work, unless it is only
 * chained to a future.
 */
final class SiteFinder {
  static final ClassDesc WORK = ClassDesc.of(Callable.class.getName());
  static final ClassDesc CONTEXT = ClassDesc.of("dev.tern.api.TaskContext");

  /** An element of a method's code. */
  record Position(String method, String descriptor, int at) {
    static Position of(MethodModel method, int at) {
      return new Position(method.methodName().stringValue(), method.methodType().stringValue(), at);
    }
  }

  private record Lambda(Position position, InvokeDynamicInstruction made, List<Value> captured) {}

  private final CodeHashes hashes;
  private final Map<Position, WorkSite> sites = new HashMap<>();

  private SiteFinder(ClassModel type) {
    this.hashes = new CodeHashes(type);
  }

  static Map<Position, WorkSite> sitesIn(ClassModel type) {
    SiteFinder finder = new SiteFinder(type);
    boolean keepsContext =
        type.fields().stream().anyMatch(it -> it.fieldTypeSymbol().equals(CONTEXT));
    for (MethodModel method : type.methods()) {
      if (!CodeHashes.isLambdaBody(method)) {
        boolean hasContext =
            keepsContext || method.methodTypeSymbol().parameterList().contains(CONTEXT);
        Map<ClassDesc, List<Lambda>> byKind = new LinkedHashMap<>();
        finder.find(method, List.of(), hasContext, byKind);
        byKind.values().forEach(it -> finder.add(nameOf(method), it));
      }
    }
    return finder.sites;
  }

  /** As a {@link WorkSite} names it. */
  static String nameOf(MethodModel method) {
    return WorkSite.withoutPackage(method.parent().orElseThrow().thisClass().asInternalName())
        + "."
        + method.methodName().stringValue();
  }

  /** Finds them in the order of the source, whatever numbers their bodies have. */
  private void find(
      MethodModel method,
      List<Value> given,
      boolean hasContext,
      Map<ClassDesc, List<Lambda>> byKind) {
    List<CodeElement> code = method.code().map(it -> it.elementList()).orElse(List.of());
    new CapturedSources(hashes, method, given, new BitSet())
        .follow(
            (at, made, captured) -> {
              ClassDesc kind = made.typeSymbol().returnType();
              if (kind.equals(WORK) || (hasContext && !isChained(code, at))) {
                byKind
                    .computeIfAbsent(kind, _ -> new ArrayList<>())
                    .add(new Lambda(Position.of(method, at), made, captured));
              }
              DirectMethodHandleDesc target = Objects.requireNonNull(CodeHashes.targetOf(made));
              if (hashes.bodyOf(target) instanceof MethodModel body) {
                // What the work itself does with a value has no part in how that was read.
                find(body, kind.equals(WORK) ? List.of() : captured, hasContext, byKind);
              }
            });
  }

  /** An earlier compiler may have set it aside, to adopt the future first. */
  private static boolean isChained(List<CodeElement> code, int at) {
    return code.subList(at + 1, code.size()).stream()
        .filter(it -> it instanceof Instruction step && !FutureAdoption.mayBeWoven(step))
        .limit(1)
        .anyMatch(it -> it instanceof InvokeInstruction call && FutureAdoption.chains(call));
  }

  private void add(String method, List<Lambda> lambdas) {
    List<Integer> pieces =
        lambdas.stream().map(it -> CodeHashes.mix(hashes.of(it.made), sourcesOf(it))).toList();
    for (int index = 0; index < lambdas.size(); index++) {
      Lambda it = lambdas.get(index);
      sites.putIfAbsent(
          it.position, new WorkSite(method, index, hashes.of(it.made), pieces, sourcesOf(it), 0));
    }
  }

  private static List<Integer> sourcesOf(Lambda lambda) {
    return lambda.captured.stream()
        .map(it -> it.sourceAmong(lambda.captured, lambda.made.typeSymbol()))
        .toList();
  }
}
