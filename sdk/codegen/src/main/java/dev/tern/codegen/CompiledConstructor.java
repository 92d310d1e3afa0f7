package dev.tern.codegen;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.attribute.RecordComponentInfo;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.constant.ClassDesc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import javax.lang.model.element.Element;
import javax.lang.model.util.Elements;
import javax.tools.JavaFileObject;

/**
 * Does what {@link FrozenComponents} does, for a record that has no source. It follows the
 * constructor's bytecode backwards from where it sets the field, along every path.
 */
final class CompiledConstructor {
  private static final Set<Opcode> GO_ELSEWHERE =
      Set.of(Opcode.GOTO, Opcode.GOTO_W, Opcode.ATHROW, Opcode.RETURN);

  private final List<Instruction> code = new ArrayList<>();
  private final Map<Label, Integer> labels = new HashMap<>();

  /** The loads that have been asked about. One that a loop leads back to adds no other value. */
  private final Set<Integer> followed = new HashSet<>();

  private CompiledConstructor(CodeModel body) {
    for (CodeElement element : body) {
      if (element instanceof Instruction instruction) {
        code.add(instruction);
      } else if (element instanceof LabelTarget target) {
        labels.put(target.label(), code.size());
      }
    }
  }

  static boolean freezes(Element component, Elements elements) {
    return classOf(component.getEnclosingElement(), elements)
        .flatMap(CompiledConstructor::canonicalIn)
        .filter(body -> body.elementStream().noneMatch(CompiledConstructor::hasOtherPaths))
        .map(body -> new CompiledConstructor(body).freezes(component.getSimpleName().toString()))
        .orElse(false);
  }

  private boolean freezes(String field) {
    List<Integer> stores =
        IntStream.range(0, code.size())
            .filter(
                at ->
                    code.get(at) instanceof FieldInstruction it
                        && it.opcode() == Opcode.PUTFIELD
                        && it.name().equalsString(field))
            .boxed()
            .toList();
    return !stores.isEmpty() && stores.stream().allMatch(this::isGivenFrozen);
  }

  /** Empty if the type has a source, or its file cannot be read. */
  static Optional<ClassModel> classOf(Element type, Elements elements) {
    try {
      if (elements.getFileObjectOf(type) instanceof JavaFileObject file) {
        try (InputStream in = file.openInputStream()) {
          return Optional.of(ClassFile.of().parse(in.readAllBytes()));
        }
      }
      return Optional.empty();
    } catch (IOException | IllegalArgumentException | UnsupportedOperationException unreadable) {
      return Optional.empty();
    }
  }

  private static Optional<CodeModel> canonicalIn(ClassModel record) {
    List<ClassDesc> components =
        record.findAttribute(Attributes.record()).stream()
            .flatMap(it -> it.components().stream())
            .map(RecordComponentInfo::descriptorSymbol)
            .toList();
    return record.methods().stream()
        .filter(it -> it.methodName().equalsString("<init>"))
        .filter(it -> it.methodTypeSymbol().parameterList().equals(components))
        .findFirst()
        .flatMap(MethodModel::code);
  }

  private static boolean hasOtherPaths(CodeElement element) {
    return element instanceof ExceptionCatch
        || element instanceof LookupSwitchInstruction
        || element instanceof TableSwitchInstruction;
  }

  /** Whether the top of the stack is frozen, however the instruction is reached. */
  private boolean isGivenFrozen(int at) {
    return leadingTo(at).allMatch(this::leavesFrozen);
  }

  private boolean leavesFrozen(int at) {
    return switch (code.get(at)) {
      case LoadInstruction load ->
          !followed.add(at) || holdsFrozen(load.slot(), at, new HashSet<>());
      case InvokeInstruction call when nameOf(call).matches(FrozenComponents.WRAPPERS) ->
          leadingTo(at)
              .allMatch(
                  before ->
                      code.get(before) instanceof InvokeInstruction copy
                          && nameOf(copy).matches(FrozenComponents.COPIES + "\\.<init>"));
      case InvokeInstruction call ->
          nameOf(call).matches(FrozenComponents.FREEZERS)
              || nameOf(call).equals("java.util.stream.Stream.toList");
      case Instruction other ->
          other.opcode() == Opcode.ACONST_NULL
              || (other.opcode() == Opcode.GOTO && isGivenFrozen(at));
    };
  }

  /** At the first instruction, a variable holds what the caller passed. */
  private boolean holdsFrozen(int slot, int at, Set<Integer> passed) {
    return at > 0
        && (!passed.add(at)
            || leadingTo(at)
                .allMatch(
                    before ->
                        (code.get(before) instanceof StoreInstruction store && store.slot() == slot)
                            ? isGivenFrozen(before)
                            : holdsFrozen(slot, before, passed)));
  }

  private IntStream leadingTo(int at) {
    return IntStream.range(0, code.size())
        .filter(
            from ->
                (from == at - 1 && !GO_ELSEWHERE.contains(code.get(from).opcode()))
                    || (code.get(from) instanceof BranchInstruction branch
                        && labels.getOrDefault(branch.target(), -1) == at));
  }

  static String nameOf(InvokeInstruction call) {
    return call.owner().asInternalName().replace('/', '.') + "." + call.name().stringValue();
  }
}
