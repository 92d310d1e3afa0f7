package dev.tern.api.spi.weave;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;

import dev.tern.api.spi.weave.SiteFinder.Position;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodBuilder;
import java.lang.classfile.MethodElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Has a class tell its {@link WorkSite}s and {@linkplain FutureAdoption adopt its futures}, unless
 * it does so already.
 */
public final class TaskCodeWeaver {
  public static final ClassDesc HOOKS = ClassDesc.of("dev.tern.api.spi.TaskHooks");

  private static final String NOTE_SITE = "noteSite";

  /** To work out frames would need the game's classes, so they are copied. */
  private static final ClassFile CLASS_FILES =
      ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);

  /** Writes one element of a method's code, with whatever is to go around it. */
  public interface ElementWeaver {
    void weave(CodeBuilder out, CodeAttribute code, int at, CodeElement element);
  }

  private final Map<Position, WorkSite> sites;
  private final FutureAdoption adoption;
  private final boolean adoptsAlready;
  private boolean changed;

  private TaskCodeWeaver(ClassModel type) {
    Set<String> hooks = new HashSet<>();
    for (var entry : type.constantPool()) {
      if (entry instanceof MemberRefEntry it && it.owner().asSymbol().equals(HOOKS)) {
        hooks.add(it.name().stringValue());
      }
    }
    this.sites = hooks.contains(NOTE_SITE) ? Map.of() : SiteFinder.sitesIn(type);
    this.adoptsAlready = hooks.contains("adopt");
    this.adoption = new FutureAdoption(type);
  }

  /**
   * Returns the very same array if there is nothing to do.
   *
   * @throws IllegalArgumentException if the class cannot be read, or has no room
   */
  public static byte[] weave(byte[] original) {
    String text = new String(original, StandardCharsets.ISO_8859_1);
    if (Stream.of(FutureAdoption.FUTURE, FutureAdoption.STAGE, SiteFinder.WORK, SiteFinder.CONTEXT)
        .noneMatch(it -> text.contains(it.displayName()))) {
      return original;
    }
    ClassModel type = CLASS_FILES.parse(original);
    TaskCodeWeaver weaver = new TaskCodeWeaver(type);
    byte[] woven =
        CLASS_FILES.transformClass(
            type,
            eachElement(weaver::weave)
                .andThen(ClassTransform.endHandler(weaver.adoption::addBridges)));
    return weaver.changed ? woven : original;
  }

  /** For another change that adds no branch. */
  public static byte[] weave(byte[] original, ElementWeaver weaver) {
    return CLASS_FILES.transformClass(CLASS_FILES.parse(original), eachElement(weaver));
  }

  static boolean notesSite(CodeElement element) {
    return element instanceof InvokeInstruction it
        && it.owner().asSymbol().equals(HOOKS)
        && it.name().equalsString(NOTE_SITE);
  }

  private static ClassTransform eachElement(ElementWeaver weaver) {
    return ClassTransform.transformingMethods((out, element) -> weave(out, element, weaver));
  }

  private static void weave(MethodBuilder method, MethodElement element, ElementWeaver weaver) {
    if (!(element instanceof CodeAttribute code)) {
      method.with(element);
      return;
    }
    List<CodeElement> elements = code.elementList();
    method.withCode(
        out -> {
          for (int at = 0; at < elements.size(); at++) {
            weaver.weave(out, code, at, elements.get(at));
          }
          code.findAttribute(Attributes.stackMapTable())
              .ifPresent(it -> out.with(StackMapTableAttribute.of(it.entries())));
        });
  }

  /** A static field's future stays plain, since it outlasts the task that first needs it. */
  private void weave(CodeBuilder out, CodeAttribute code, int at, CodeElement element) {
    MethodModel method = code.parent().orElseThrow();
    if (element instanceof InvokeDynamicInstruction it && FutureAdoption.refersToChaining(it)) {
      adoption.referToBridge(out, it);
      changed = true;
    } else if (element instanceof InvokeInstruction it
        && FutureAdoption.chains(it)
        && !adoptsAlready
        && !method.methodName().equalsString(CLASS_INIT_NAME)) {
      FutureAdoption.adoptOperands(out, it, code.maxLocals());
      out.with(element);
      changed = true;
    } else {
      out.with(element);
    }
    if (element instanceof InvokeDynamicInstruction
        && sites.get(Position.of(method, at)) instanceof WorkSite site) {
      out.dup()
          .loadConstant(site.toText())
          .invokestatic(HOOKS, NOTE_SITE, MethodTypeDesc.of(CD_void, CD_Object, CD_String));
      changed = true;
    }
  }
}
