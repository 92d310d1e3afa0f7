package dev.tern.api.spi.weave;

import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.util.stream.Collectors.toSet;

import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows one method's values to the lambdas that capture them. A value has a <i>source</i> if it
 * is read from services and static members, by way of constants, the task's key, and texts or
 * numbers that the lambda captures too. It then tells no two pieces of work apart, so it may change
 * between runs, as a setting or a token does. The source is a hash of how it is read.
 *
 * <p>What is not understood has no source, and is compared by its value.
 */
final class CapturedSources {
  /** A loop takes its values from these, so what they give has no source. */
  private static final Pattern SEQUENCE =
      Pattern.compile(
          "\\[.*|.*(Iterable|Iterator|Enumeration|Collection|List|Set|Queue|Deque|Stream);");

  private static final Set<String> CONTEXTS = Set.of("TaskContext", "Context");
  private static final Set<String> SAME_ALL_THROUGH = Set.of("service", "key", "now");

  /** Hears of each instruction that makes a lambda, by its place in the method's code. */
  interface Listener {
    void made(int at, InvokeDynamicInstruction lambda, List<Value> captured);

    /** Whether it goes into a call itself, and so sees what becomes of the operands. */
    default boolean follows(int at, InvokeInstruction call, List<Value> operands) {
      return false;
    }
  }

  /** What a statement has done so far: its last operation, or the last variable that it read. */
  private record Trail(@Nullable Trail before, int operation, @Nullable Trail ofVariable) {}

  /** What is known of a value on the stack or in a variable. */
  static final class Value {
    private int hash;
    private boolean isSequence;

    /** False for a text, a number or a service, which keeps nothing of what it is given. */
    private boolean remembers;

    /** The values that it was made from, or has been shown. */
    private final Set<Value> inputs = new HashSet<>(2);

    private @Nullable Trail trail;
    private boolean isMadeOnce;

    /** One of a task's own. */
    static Value ofArgument(int place) {
      Value argument = new Value();
      argument.trail = new Trail(null, CodeHashes.mix(1, place), null);
      argument.isMadeOnce = true;
      return argument;
    }

    /** Whether it stands for one and the same value all through a run. */
    boolean isMadeOnce() {
      return isMadeOnce;
    }

    /** The hashes of the instructions in its statement, and in those of the variables there. */
    Set<Integer> operations() {
      Set<Trail> reached = Collections.newSetFromMap(new IdentityHashMap<>());
      Deque<Trail> next = new ArrayDeque<>(Stream.ofNullable(trail).toList());
      while (next.poll() instanceof Trail it) {
        if (reached.add(it)) {
          Stream.of(it.before, it.ofVariable).filter(Objects::nonNull).forEach(next::add);
        }
      }
      return reached.stream().map(Trail::operation).filter(it -> it != 0).collect(toSet());
    }

    /** 0 if it has none. Ask once the whole method is read, for a loop may lead back. */
    int sourceAmong(List<Value> captured, MethodTypeDesc types) {
      Set<Value> reached = new HashSet<>(Set.of(this));
      for (Deque<Value> next = new ArrayDeque<>(reached); !next.isEmpty(); ) {
        Value it = next.remove();
        int place = it == this ? -1 : captured.indexOf(it);
        if (place < 0 || !isPlain(types.parameterType(place))) {
          if (it.hash == 0) {
            return 0;
          }
          it.inputs.stream().filter(reached::add).forEach(next::add);
        }
      }
      return hash;
    }
  }

  private final CodeHashes hashes;
  private final List<CodeElement> code;
  private final Deque<Value> stack = new ArrayDeque<>();
  private final Map<Integer, Value> variables = new HashMap<>();
  private final Map<Label, Integer> places = new HashMap<>();

  /** For each label that is jumped to, from where. */
  private final Map<Label, List<Integer>> jumps = new HashMap<>();

  private final BitSet repeated;
  private @Nullable Trail trail;
  private boolean isOnce;

  /**
   * @param captured the method's first parameters, as far as they are known
   * @param repeated the elements of its code that one run may come to more than once
   */
  CapturedSources(CodeHashes hashes, MethodModel method, List<Value> captured, BitSet repeated) {
    this.repeated = repeated;
    this.hashes = hashes;
    this.code = method.code().map(it -> it.elementList()).orElse(List.of());
    List<ClassDesc> parameters = new ArrayList<>(method.methodTypeSymbol().parameterList());
    if (!method.flags().has(AccessFlag.STATIC)) {
      parameters.addFirst(method.parent().orElseThrow().thisClass().asSymbol());
    }
    for (int i = 0, slot = 0; i < Math.min(captured.size(), parameters.size()); i++) {
      variables.put(slot, captured.get(i));
      slot += TypeKind.from(parameters.get(i)).slotSize();
    }
    for (int at = 0; at < code.size(); at++) {
      if (code.get(at) instanceof LabelTarget it) {
        places.put(it.label(), at);
      }
    }
    IntStream.range(0, code.size()).forEach(this::noteJumps);
  }

  void follow(Listener listener) {
    for (int at = 0; at < code.size(); at++) {
      isOnce = !repeated.get(at);
      int operation = hashes.partAt(code, at);
      trail = operation == 0 ? trail : new Trail(trail, operation, null);
      switch (code.get(at)) {
        case LabelTarget it when jumps.containsKey(it.label()) -> join(at, jumps.get(it.label()));
        case InvokeDynamicInstruction it when CodeHashes.targetOf(it) != null -> {
          List<Value> captured = pop(it.typeSymbol().parameterCount());
          listener.made(at, it, captured);
          stack.push(newValue());
        }
        case InvokeInstruction it -> call(at, it, listener);
        case Instruction it -> follow(it);
        default -> {}
      }
    }
  }

  private void follow(Instruction step) {
    switch (step) {
      case LoadInstruction it -> {
        stack.push(variables.computeIfAbsent(it.slot(), _ -> newValue()));
        trail = new Trail(trail, 0, stack.element().trail);
      }
      case StoreInstruction it -> {
        variables.put(it.slot(), pop());
        trail = null;
      }
      case IncrementInstruction it -> variables.remove(it.slot());
      case ConstantInstruction it -> derive(it, List.of(), CD_String);
      case FieldInstruction it when it.opcode() == Opcode.GETSTATIC ->
          derive(it, List.of(), it.typeSymbol());
      case FieldInstruction it when it.opcode() == Opcode.GETFIELD ->
          derive(it, pop(1), it.typeSymbol());
      case FieldInstruction it when it.opcode() == Opcode.PUTFIELD -> derive(it, pop(2), CD_void);
      case InvokeDynamicInstruction it ->
          derive(it, pop(it.typeSymbol().parameterCount()), it.typeSymbol().returnType());
      case Instruction it when it.opcode() == Opcode.CHECKCAST -> {}
      case Instruction it when it.opcode() == Opcode.POP -> {
        pop();
        trail = null;
      }
      case Instruction it when it.opcode() == Opcode.DUP -> {
        Value top = pop();
        stack.push(top);
        stack.push(top);
      }
      default -> forgetStack();
    }
  }

  private void call(int at, InvokeInstruction call, Listener listener) {
    int receivers = call.opcode() == Opcode.INVOKESTATIC ? 0 : 1;
    List<Value> operands = pop(receivers + call.typeSymbol().parameterCount());
    ClassDesc result = call.typeSymbol().returnType();
    if (listener.follows(at, call, operands)) {
      if (!result.equals(CD_void)) {
        stack.push(newValue());
      }
      return;
    }
    boolean isFixed =
        call.owner().asSymbol().packageName().equals("dev.tern.api")
            && CONTEXTS.contains(call.owner().asSymbol().displayName())
            && SAME_ALL_THROUGH.contains(call.name().stringValue());
    derive(call, operands.subList(isFixed ? 1 : 0, operands.size()), result);
    if (call.name().equalsString(INIT_NAME)) {
      // The object was on the stack before its arguments were.
      operands.getFirst().trail = trail;
    } else if (result.equals(CD_void) && !TaskCodeWeaver.notesSite(call)) {
      trail = null;
    }
    if (isFixed) {
      stack.element().remembers = false;
    }
  }

  private void derive(Instruction step, List<Value> operands, ClassDesc type) {
    Value result = newValue();
    result.isSequence = SEQUENCE.matcher(type.descriptorString()).matches();
    result.remembers = !isPlain(type);
    boolean takesNothingOut =
        step instanceof InvokeInstruction it && it.name().equalsString("contains");
    if (takesNothingOut || operands.stream().noneMatch(it -> it.isSequence)) {
      result.hash = hashes.of(step);
      operands.forEach(it -> result.hash = CodeHashes.mix(result.hash, it.hash));
    }
    result.inputs.addAll(operands);
    for (Value operand : operands) {
      if (operand.remembers) {
        // It may be a builder, and the result that same builder.
        operand.inputs.addAll(operands);
        operand.inputs.add(result);
      }
    }
    if (!type.equals(CD_void)) {
      stack.push(result);
    }
  }

  private static boolean isPlain(ClassDesc type) {
    return type.isPrimitive() || type.equals(CD_String);
  }

  /** Anything may yet be done to what was on it. */
  private void forgetStack() {
    stack.stream().filter(it -> it.remembers).forEach(it -> it.inputs.add(new Value()));
    stack.clear();
  }

  /** Where paths meet, a variable that any of them sets may have either value. */
  private void join(int at, List<Integer> froms) {
    forgetStack();
    for (int from : froms) {
      for (CodeElement passed : code.subList(Math.min(at, from), Math.max(at, from))) {
        switch (passed) {
          case StoreInstruction it -> variables.remove(it.slot());
          case IncrementInstruction it -> variables.remove(it.slot());
          default -> {}
        }
      }
    }
  }

  private void noteJumps(int at) {
    switch (code.get(at)) {
      case BranchInstruction it -> jump(at, it.target());
      case TableSwitchInstruction it -> {
        jump(at, it.defaultTarget());
        it.cases().forEach(each -> jump(at, each.target()));
      }
      case LookupSwitchInstruction it -> {
        jump(at, it.defaultTarget());
        it.cases().forEach(each -> jump(at, each.target()));
      }
      case ExceptionCatch it -> jump(places.getOrDefault(it.tryStart(), 0), it.handler());
      default -> {}
    }
  }

  private void jump(int from, Label to) {
    jumps.computeIfAbsent(to, _ -> new ArrayList<>(1)).add(from);
  }

  private Value newValue() {
    Value value = new Value();
    value.trail = trail;
    value.isMadeOnce = isOnce;
    return value;
  }

  private Value pop() {
    return stack.isEmpty() ? newValue() : stack.pop();
  }

  private List<Value> pop(int count) {
    List<Value> values = new ArrayList<>(count);
    IntStream.range(0, count).forEach(_ -> values.addFirst(pop()));
    return values;
  }
}
