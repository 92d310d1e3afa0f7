package dev.tern.api.spi.weave;

import dev.tern.api.spi.weave.CapturedSources.Value;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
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
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows a task's context from its method into every helper, whatever class that is in, and finds
 * each way by which one run may come to make a lambda.
 */
final class TaskWalk {
  private static final int MOST_VISITS = 2000;

  /** What a compiler may have put between a lambda and the call that takes it. */
  private static final Pattern WOVEN = Pattern.compile("(CH|S[SH]*HL+)?");

  /**
   * One way to a lambda.
   *
   * @param method as in its {@link WorkSite}
   * @param isOnce whether this way makes it at most once, and gives it straight to one call
   * @param operations those of its body
   */
  record Way(
      String method,
      int code,
      boolean isOnce,
      List<Value> captured,
      MethodTypeDesc types,
      Set<Integer> operations) {}

  private record Owner(ClassModel type, CodeHashes hashes) {}

  /** Of its arguments it has only those that are made once, so a recursion has few turns. */
  private record Turn(MethodModel method, List<Optional<Value>> arguments) {}

  private final ClassLoader loader;
  private final Map<ClassDesc, Optional<Owner>> owners = new HashMap<>();
  private final Set<MethodModel> entered = new HashSet<>();
  private final Set<Turn> turns = new HashSet<>();
  private final List<Way> ways = new ArrayList<>();
  private int visits;
  private boolean isWhole = true;

  TaskWalk(Class<?> actor, String task) {
    this.loader = actor.getClassLoader();
    if (ownerOf(ClassDesc.of(actor.getName())) instanceof Owner owner) {
      for (MethodModel method : owner.type.methods()) {
        MethodTypeDesc signature = method.methodTypeSymbol();
        if (method.methodName().equalsString(task) && takesContext(signature)) {
          List<Value> arguments =
              IntStream.range(0, signature.parameterCount()).mapToObj(Value::ofArgument).toList();
          enter(owner, method, arguments, true);
        }
      }
    }
  }

  List<Way> ways() {
    return ways;
  }

  /** False if the context gets to code that cannot be followed, which may have further ways. */
  boolean isWhole() {
    return isWhole;
  }

  private void call(
      ClassDesc type, String name, MethodTypeDesc signature, List<Value> given, boolean isOnce) {
    if (ownerOf(type) instanceof Owner owner
        && methodOf(owner.type, name, signature) instanceof MethodModel method) {
      // A constructor may keep the context, and another method may be overridden.
      isWhole &=
          !name.equals("<init>")
              && (owner.type.flags().has(AccessFlag.FINAL)
                  || Stream.of(AccessFlag.STATIC, AccessFlag.PRIVATE, AccessFlag.FINAL)
                      .anyMatch(method.flags()::has));
      enter(owner, method, given, isOnce);
    } else {
      isWhole = false;
    }
  }

  private void enter(Owner owner, MethodModel method, List<Value> given, boolean isOnce) {
    String name = SiteFinder.nameOf(method);
    if (entered.add(method)) {
      visit(owner, name, method, given, isOnce);
      entered.remove(method);
      return;
    }
    List<Optional<Value>> arguments =
        given.stream().map(it -> Optional.of(it).filter(Value::isMadeOnce)).toList();
    if (turns.add(new Turn(method, arguments))) {
      visit(
          owner,
          name,
          method,
          arguments.stream().map(it -> it.orElseGet(Value::new)).toList(),
          false);
    }
  }

  private void visit(
      Owner owner, String name, MethodModel method, List<Value> given, boolean isOnce) {
    if (++visits > MOST_VISITS) {
      isWhole = false;
      return;
    }
    List<CodeElement> code = method.code().map(it -> it.elementList()).orElse(List.of());
    BitSet repeated = isOnce ? loopsIn(code) : allOf(code);
    new CapturedSources(owner.hashes, method, given, repeated)
        .follow(
            new CapturedSources.Listener() {
              @Override
              public void made(int at, InvokeDynamicInstruction lambda, List<Value> captured) {
                InvokeInstruction taker = repeated.get(at) ? null : callThatTakes(code, at);
                lambda(owner, name, lambda, captured, taker);
              }

              @Override
              public boolean follows(int at, InvokeInstruction it, List<Value> operands) {
                ClassDesc type = it.owner().asSymbol();
                boolean follows = isHelper(type, it.typeSymbol());
                if (follows) {
                  call(type, it.name().stringValue(), it.typeSymbol(), operands, !repeated.get(at));
                }
                return follows;
              }
            });
  }

  /** Its body runs at most once if it is made once, and its {@code taker} chains it to a future. */
  private void lambda(
      Owner owner,
      String name,
      InvokeDynamicInstruction made,
      List<Value> captured,
      @Nullable InvokeInstruction taker) {
    DirectMethodHandleDesc target = Objects.requireNonNull(CodeHashes.targetOf(made));
    MethodModel body = owner.hashes.bodyOf(target);
    int code = owner.hashes.of(made);
    Set<Integer> operations = body == null ? Set.of(code) : Set.copyOf(owner.hashes.partsOf(body));
    ways.add(new Way(name, code, taker != null, captured, made.typeSymbol(), operations));
    boolean runsOnce = taker != null && FutureAdoption.chains(taker);
    MethodTypeDesc signature = MethodTypeDesc.ofDescriptor(target.lookupDescriptor());
    if (body != null && !made.typeSymbol().returnType().equals(SiteFinder.WORK)) {
      visit(owner, name, body, captured, runsOnce);
    } else if (body == null && isHelper(target.owner(), signature)) {
      call(target.owner(), target.methodName(), signature, captured, runsOnce);
    }
  }

  private static boolean isHelper(ClassDesc type, MethodTypeDesc signature) {
    return takesContext(signature) && !type.displayName().endsWith("Ref");
  }

  private static boolean takesContext(MethodTypeDesc signature) {
    return signature.parameterList().contains(SiteFinder.CONTEXT);
  }

  private static @Nullable MethodModel methodOf(
      ClassModel type, String name, MethodTypeDesc signature) {
    return type.methods().stream()
        .filter(it -> it.methodName().equalsString(name) && it.methodTypeSymbol().equals(signature))
        .filter(it -> it.code().isPresent())
        .findFirst()
        .orElse(null);
  }

  private @Nullable Owner ownerOf(ClassDesc type) {
    return owners.computeIfAbsent(type, this::read).orElse(null);
  }

  private Optional<Owner> read(ClassDesc type) {
    String descriptor = type.descriptorString();
    String file = descriptor.substring(1, descriptor.length() - 1) + ".class";
    try (@Nullable InputStream in = loader.getResourceAsStream(file)) {
      return in == null
          ? Optional.empty()
          : Optional.of(ClassFile.of().parse(in.readAllBytes()))
              .map(it -> new Owner(it, new CodeHashes(it)));
    } catch (IOException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  private static BitSet allOf(List<CodeElement> code) {
    BitSet all = new BitSet();
    all.set(0, code.size());
    return all;
  }

  private static BitSet loopsIn(List<CodeElement> code) {
    Map<Label, Integer> passed = new HashMap<>();
    BitSet loops = new BitSet();
    for (int at = 0; at < code.size(); at++) {
      if (code.get(at) instanceof LabelTarget it) {
        passed.put(it.label(), at);
      } else if (code.get(at) instanceof BranchInstruction jump
          && passed.get(jump.target()) instanceof Integer start) {
        loops.set(start, at + 1);
      }
    }
    return loops;
  }

  /** Null unless the lambda goes straight into a call. One in a variable may be used twice. */
  private static @Nullable InvokeInstruction callThatTakes(List<CodeElement> code, int at) {
    StringBuilder between = new StringBuilder();
    for (CodeElement element : code.subList(afterNoteOfSite(code, at), code.size())) {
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

  private static int afterNoteOfSite(List<CodeElement> code, int lambdaAt) {
    int noteAt = lambdaAt + 3;
    return noteAt < code.size() && TaskCodeWeaver.notesSite(code.get(noteAt))
        ? noteAt + 1
        : lambdaAt + 1;
  }
}
