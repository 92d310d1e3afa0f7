package dev.tern.server.guard;

import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells which calls need no mark: those of woven code, which marks its own writes, and a short list
 * of the JDK's that only read. Those may call back into woven code, as for a hash code.
 */
final class KnownCalls {
  /** Matches a class's internal name, a dot, and a method's name. */
  private static final Pattern READS =
      Pattern.compile(
          String.join(
              "|",
              "java/lang/(Object|Record)\\.(<init>|equals|hashCode|toString|getClass)",
              "java/lang/Enum\\.(name|ordinal|compareTo|equals|hashCode|toString)",
              "java/lang/(Math|Boolean|Byte|Short|Integer|Long|Float|Double)\\..+",
              "java/lang/(String|Character)\\.(?!getChars|getBytes|toChars|transform).+",
              "java/math/Big(Decimal|Integer)\\.(add|subtract|multiply|negate|signum|compareTo|equals|valueOf|divide|setScale|toString|toPlainString)",
              "java/time/(Instant|Duration)\\.(is|of|to|plus|minus|between|compareTo|equals).*",
              "java/util/Objects\\.(equals|hashCode|isNull|nonNull|requireNonNullElse)",
              "java/util/Optional\\.(of|ofNullable|empty|isPresent|isEmpty|get|orElse)",
              "java/util/Iterator\\.(hasNext|next)",
              "java/util/Map\\$Entry\\.(getKey|getValue)",
              "java/util/(Collection|Queue|(Array)?(List|Deque)|(Hash|Tree|Enum|Sorted|Navigable|Sequenced|LinkedHash)?(Map|Set)|BitSet)"
                  + "\\.(size|isEmpty|contains.*|get|getOrDefault|getFirst|getLast|first.*|last.*|peek.*|indexOf|iterator|keySet|values|entrySet|equals)",
              "java/util/(List|Set|Map)\\.(of|copyOf)",
              "dev/tern/api/Ranking\\.(size|scoreOf|rankOf|countAbove|range)",
              // With these three, generated code encodes a result.
              "dev/tern/api/spi/codec/(\\w+\\.write.*|Structs\\.(place|begin))",
              "dev/tern/api/spi/Output\\.takesFields",
              "java/lang/invoke/VarHandle\\.get",
              "dev/tern/api/Rejected\\.<init>",
              "dev/tern/api/(Update)?Context\\.(key|now)"));

  /** They call their last argument, and change nothing themselves. */
  private static final Pattern CALLS_LAMBDA =
      Pattern.compile("java/util/Optional\\.(orElseThrow|orElseGet|map|filter)");

  /**
   * A woven class: its methods that are not native, each a name and a descriptor, and those that
   * are.
   */
  private record Woven(String superclass, Set<String> methods, Set<String> nativeMethods) {}

  private final Function<String, Optional<ClassModel>> wovenClass;
  private final Map<String, Optional<Woven>> classes = new ConcurrentHashMap<>();
  private volatile boolean incomplete;

  /** {@code wovenClass} finds a class by its internal name, if it is one that gets marks. */
  KnownCalls(Function<String, Optional<ClassModel>> wovenClass) {
    this.wovenClass = wovenClass;
  }

  /** Says that some write may go unmarked, so that from now on any method may have written. */
  void giveUp() {
    incomplete = true;
  }

  boolean isComplete() {
    return !incomplete;
  }

  boolean writesNothingUnheard(InvokeInstruction call, boolean givenOwnLambda) {
    String name = call.name().stringValue();
    String signature = name + call.type().stringValue();
    String owner = call.owner().asInternalName();
    // An application's interface may be implemented by the JDK's code, as by a method reference.
    while (call.opcode() != Opcode.INVOKEINTERFACE && woven(owner) instanceof Woven type) {
      if (type.methods().contains(signature) || type.nativeMethods().contains(signature)) {
        return type.methods().contains(signature);
      }
      owner = type.superclass();
    }
    String method = owner + "." + name;
    return READS.matcher(method).matches()
        || (givenOwnLambda && CALLS_LAMBDA.matcher(method).matches());
  }

  boolean makesOwnLambda(InvokeDynamicInstruction made) {
    return made.bootstrapMethod().methodName().equals("metafactory")
        && made.bootstrapArgs().size() == 3
        && made.bootstrapArgs().get(1) instanceof DirectMethodHandleDesc body
        && body.methodName().startsWith("lambda$");
  }

  private @Nullable Woven woven(String name) {
    return name.startsWith("java/") || name.startsWith("[")
        ? null
        : classes
            .computeIfAbsent(name, _ -> wovenClass.apply(name).map(KnownCalls::describe))
            .orElse(null);
  }

  private static Woven describe(ClassModel type) {
    Woven woven =
        new Woven(
            type.superclass().orElseThrow().asInternalName(), new HashSet<>(), new HashSet<>());
    for (MethodModel method : type.methods()) {
      (method.flags().has(AccessFlag.NATIVE) ? woven.nativeMethods() : woven.methods())
          .add(method.methodName().stringValue() + method.methodType().stringValue());
    }
    return woven;
  }
}
