package dev.tern.server.guard;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_void;

import dev.tern.api.WorkFailed;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Has each test of a type ask {@link StandIns} too. A class that names {@link WorkFailed} has its
 * own way with one, and is left as it is.
 */
final class StandInWeaver {
  private static final ClassDesc STAND_INS = ClassDesc.of(StandIns.class.getName());
  private static final ClassDesc WORK_FAILED = ClassDesc.of(WorkFailed.class.getName());

  private StandInWeaver() {}

  static byte[] weave(ClassFile files, byte[] original) {
    ClassModel type = files.parse(original);
    for (PoolEntry entry : type.constantPool()) {
      if (entry instanceof ClassEntry named && named.matches(WORK_FAILED)) {
        return original;
      }
    }
    return files.transformClass(
        type, ClassTransform.transformingMethodBodies(StandInWeaver::weave));
  }

  private static void weave(CodeBuilder code, CodeElement element) {
    switch (element) {
      case TypeCheckInstruction test when test.opcode() == Opcode.INSTANCEOF -> {
        code.dup().with(test).swap();
        ask(code, "standsFor", CD_boolean, List.of(test.type().asSymbol())).ior();
      }
      case InvokeDynamicInstruction call
          when call.name().equalsString("typeSwitch")
              && !call.typeSymbol().parameterType(0).isPrimitive() ->
          ask(code.dup2().pop(), "refuseFor", CD_void, call.bootstrapArgs()).with(call);
      default -> code.with(element);
    }
  }

  private static CodeBuilder ask(
      CodeBuilder code, String check, ClassDesc result, List<ConstantDesc> labels) {
    String types =
        labels.stream()
            .map(it -> it instanceof ClassDesc type ? type.descriptorString() : "")
            .collect(Collectors.joining(" "));
    return code.loadConstant(types)
        .invokestatic(STAND_INS, check, MethodTypeDesc.of(result, CD_Object, CD_String));
  }
}
