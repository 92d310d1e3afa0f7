package dev.tern.api.spi.weave;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.tern.api.spi.weave.SiteFinder.Position;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the lambdas that one call of a method makes at most once, and whose code it makes nowhere
 * else. If that method is the running task, no other piece of work can be taken for such a one.
 *
 * <p>What is not understood is not lone.
 */
final class LoneLambdas {
  /** What an earlier compiler may have put between a lambda and the call that takes it. */
  private static final Pattern WOVEN = Pattern.compile("(CH|S[SH]*HL+)?");

  private record Callee(ClassDesc owner, String name, MethodTypeDesc signature) {
    boolean takesContextElsewhere() {
      return signature.parameterList().contains(SiteFinder.CONTEXT)
          && !owner.displayName().endsWith("Ref");
    }
  }

  private final ClassDesc self;
  private final CodeHashes hashes;
  private final Map<String, List<MethodModel>> byName;
  private final Set<String> calledNames = new HashSet<>();

  LoneLambdas(ClassModel type, CodeHashes hashes) {
    this.self = type.thisClass().asSymbol();
    this.hashes = hashes;
    this.byName = type.methods().stream().collect(groupingBy(it -> it.methodName().stringValue()));
    type.methods().stream()
        .flatMap(LoneLambdas::calleesOf)
        .filter(it -> it.owner.equals(self))
        .forEach(it -> calledNames.add(it.name));
  }

  /** It has none if it may be entered again: from its own class, or one that gets its context. */
  Set<Position> of(MethodModel method) {
    String name = method.methodName().stringValue();
    if (!method.methodTypeSymbol().parameterList().contains(SiteFinder.CONTEXT)
        || calledNames.contains(name)
        || methodsNamed(name).size() > 1) {
      return Set.of();
    }
    List<MethodModel> reached = new ArrayList<>(List.of(method));
    Set<String> names = new HashSet<>();
    for (int i = 0; i < reached.size(); i++) {
      for (Callee it : calleesOf(reached.get(i)).toList()) {
        if (it.owner.equals(self) && names.add(it.name)) {
          reached.addAll(methodsNamed(it.name));
        } else if (!it.owner.equals(self) && it.takesContextElsewhere()) {
          return Set.of();
        }
      }
    }
    Map<Integer, Long> timesWritten =
        reached.stream()
            .flatMap(it -> codeOf(it).stream())
            .filter(it -> targetOf(it) != null)
            .collect(groupingBy(hashes::of, counting()));
    Set<Position> lone = new HashSet<>();
    collect(method, timesWritten, lone);
    return lone;
  }

  /** The body of a lambda runs at most once if that is only chained to a future. */
  private void collect(MethodModel method, Map<Integer, Long> timesWritten, Set<Position> lone) {
    List<CodeElement> code = codeOf(method);
    for (int at = 0; at < code.size(); at++) {
      if (targetOf(code.get(at)) instanceof DirectMethodHandleDesc target
          && timesWritten.getOrDefault(hashes.of(code.get(at)), 0L) == 1
          && !isInLoop(code, at)
          && callThatTakes(code, at) instanceof InvokeInstruction call) {
        lone.add(Position.of(method, at));
        if (FutureAdoption.chains(call) && hashes.bodyOf(target) instanceof MethodModel body) {
          collect(body, timesWritten, lone);
        }
      }
    }
  }

  private List<MethodModel> methodsNamed(String name) {
    return byName.getOrDefault(name, List.of());
  }

  private static boolean isInLoop(List<CodeElement> code, int at) {
    Set<Label> before = new HashSet<>();
    for (CodeElement element : code.subList(0, at)) {
      if (element instanceof LabelTarget it) {
        before.add(it.label());
      }
    }
    return code.subList(at, code.size()).stream()
        .anyMatch(it -> it instanceof BranchInstruction jump && before.contains(jump.target()));
  }

  /** Null unless the lambda goes straight into a call. One in a variable may be used twice. */
  private static @Nullable InvokeInstruction callThatTakes(List<CodeElement> code, int at) {
    StringBuilder between = new StringBuilder();
    for (CodeElement element : code.subList(at + 1, code.size())) {
      switch (element) {
        case InvokeInstruction it when it.owner().asSymbol().equals(TaskCodeWeaver.HOOKS) ->
            between.append('H');
        case InvokeInstruction it -> {
          return WOVEN.matcher(between).matches() ? it : null;
        }
        case ConstantInstruction _ -> between.append('C');
        case StoreInstruction _ -> between.append('S');
        case LoadInstruction _ -> between.append('L');
        case Instruction _ -> {
          return null;
        }
        default -> {}
      }
    }
    return null;
  }

  private static Stream<Callee> calleesOf(MethodModel method) {
    return codeOf(method).stream()
        .mapMulti(
            (element, callees) -> {
              if (element instanceof InvokeInstruction it) {
                callees.accept(
                    new Callee(it.owner().asSymbol(), it.name().stringValue(), it.typeSymbol()));
              } else if (targetOf(element) instanceof DirectMethodHandleDesc it) {
                MethodTypeDesc signature = MethodTypeDesc.ofDescriptor(it.lookupDescriptor());
                callees.accept(new Callee(it.owner(), it.methodName(), signature));
              }
            });
  }

  private static @Nullable DirectMethodHandleDesc targetOf(CodeElement element) {
    return element instanceof InvokeDynamicInstruction it ? CodeHashes.targetOf(it) : null;
  }

  private static List<CodeElement> codeOf(MethodModel method) {
    return method.code().map(it -> it.elementList()).orElse(List.of());
  }
}
