package dev.tern.codegen;

import com.sun.source.tree.AnnotationTree;
import com.sun.source.tree.AssignmentTree;
import com.sun.source.tree.BlockTree;
import com.sun.source.tree.CompoundAssignmentTree;
import com.sun.source.tree.ExpressionTree;
import com.sun.source.tree.IdentifierTree;
import com.sun.source.tree.IfTree;
import com.sun.source.tree.LambdaExpressionTree;
import com.sun.source.tree.MemberReferenceTree;
import com.sun.source.tree.MemberSelectTree;
import com.sun.source.tree.MethodInvocationTree;
import com.sun.source.tree.NewClassTree;
import com.sun.source.tree.ReturnTree;
import com.sun.source.tree.StatementTree;
import com.sun.source.tree.Tree;
import com.sun.source.tree.UnaryTree;
import com.sun.source.tree.VariableTree;
import com.sun.source.util.TreeScanner;
import dev.tern.codegen.ClosedWorld.Body;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tries to prove that an update throws only before it has changed anything, which spares the
 * runtime a rollback. It walks the body in the order of execution, stepping into the application's
 * own methods. A wrong yes would corrupt state, so whatever it does not understand is a no.
 */
final class RejectionProof extends TreeScanner<Void, Void> {
  /** Methods of the JDK and of the context that change no state. Any other is taken to. */
  private static final Set<String> HARMLESS =
      Set.of(
          ("size isEmpty contains containsKey containsValue containsAll get getOrDefault getFirst"
                  + " getLast first last firstKey lastKey indexOf keySet values entrySet getKey"
                  + " getValue isPresent orElse length charAt isBlank startsWith endsWith substring"
                  + " formatted equals compareTo toString name ordinal min max abs floorMod floorDiv"
                  + " addExact subtractExact multiplyExact toIntExact isBefore isAfter plus minus"
                  + " between getEpochSecond toEpochMilli toMillis key now random nextInt nextLong")
              .split(" "));

  /** Ways out of the closed world. */
  private static final Set<String> ESCAPES =
      Set.of("class", "getClass", "getDeclaringClass", "super", "out", "err", "getProperties");

  private final ClosedWorld world;
  private final Body body;
  private final @Nullable RejectionProof caller;
  private final Set<String> records;
  private final Set<String> locals = new HashSet<>();

  /** Whether state may have changed on some path to the point in hand. */
  private boolean changed;

  private boolean changedAtReturn;
  private boolean doubted;
  private int jumps;

  private RejectionProof(
      ClosedWorld world, Body body, @Nullable RejectionProof caller, Set<String> records) {
    this.world = world;
    this.body = body;
    this.caller = caller;
    this.records = records;
    this.changed = caller != null && caller.changed;
  }

  /**
   * Whether the proof succeeds.
   *
   * @param records the parameters that are records, and so have only the world's methods
   */
  static boolean holds(ClosedWorld world, Body update, Set<String> records) {
    RejectionProof proof = new RejectionProof(world, update, null, records);
    proof.walk();
    return !proof.doubted;
  }

  private void walk() {
    doubtIf(body.method().getBody() == null);
    scan(body.method().getParameters(), null);
    scan(body.method().getBody(), null);
    changed |= changedAtReturn;
  }

  @Override
  public Void scan(@Nullable Tree tree, Void unused) {
    if (tree == null || doubted || tree instanceof AnnotationTree) {
      return null;
    }
    super.scan(tree, null);
    switch (tree.getKind()) {
      // The second walk starts with whatever the first one changed.
      case FOR_LOOP, ENHANCED_FOR_LOOP, WHILE_LOOP, DO_WHILE_LOOP -> super.scan(tree, null);
      case THROW -> doubtIf(changed);
      case RETURN -> changedAtReturn |= changed;
      case BREAK, CONTINUE, YIELD -> jumps++;
      case TRY, CLASS, RECORD, ENUM, INTERFACE -> doubted = true;
      case PREFIX_INCREMENT, PREFIX_DECREMENT, POSTFIX_INCREMENT, POSTFIX_DECREMENT ->
          assign(((UnaryTree) tree).getExpression());
      case ASSIGNMENT -> assign(((AssignmentTree) tree).getVariable());
      default -> {
        if (tree instanceof CompoundAssignmentTree assignment) {
          assign(assignment.getVariable());
        }
      }
    }
    return null;
  }

  @Override
  public Void visitVariable(VariableTree variable, Void unused) {
    locals.add(variable.getName().toString());
    return scan(variable.getInitializer(), null);
  }

  @Override
  public Void visitIdentifier(IdentifierTree identifier, Void unused) {
    String name = identifier.getName().toString();
    boolean known =
        name.equals("this") || locals.contains(name) || world.isField(name) || world.isType(name);
    return doubtIf(!known || world.isForeign(name));
  }

  @Override
  public Void visitMemberSelect(MemberSelectTree select, Void unused) {
    String name = select.getIdentifier().toString();
    doubtIf(world.isForeign(name) || ESCAPES.contains(name));
    return scan(select.getExpression(), null);
  }

  @Override
  public Void visitIf(IfTree branch, Void unused) {
    scan(branch.getCondition(), null);
    boolean before = changed;
    boolean afterThen = changedAfter(branch.getThenStatement(), before);
    boolean afterElse = changedAfter(branch.getElseStatement(), before);
    changed = afterThen || afterElse;
    return null;
  }

  /** A function may run at any later time, so it is walked as if state had changed already. */
  @Override
  public Void visitLambdaExpression(LambdaExpressionTree lambda, Void unused) {
    changed = true;
    return super.visitLambdaExpression(lambda, null);
  }

  @Override
  public Void visitMemberReference(MemberReferenceTree reference, Void unused) {
    scan(reference.getQualifierExpression(), null);
    changed = true;
    if (reference.getMode() == MemberReferenceTree.ReferenceMode.NEW) {
      return doubtIf(
          !world.constructsQuietly(SourceChecks.typeName(reference.getQualifierExpression())));
    }
    call(reference.getName().toString());
    return null;
  }

  @Override
  public Void visitNewClass(NewClassTree creation, Void unused) {
    doubtIf(creation.getClassBody() != null || creation.getEnclosingExpression() != null);
    doubtIf(!world.constructsQuietly(SourceChecks.typeName(creation.getIdentifier())));
    return scan(creation.getArguments(), null);
  }

  @Override
  public Void visitMethodInvocation(MethodInvocationTree invocation, Void unused) {
    if (invocation.getMethodSelect() instanceof MemberSelectTree select) {
      scan(select.getExpression(), null);
      scan(invocation.getArguments(), null);
      String name = select.getIdentifier().toString();
      String receiver = select.getExpression().toString();
      call(name);
      boolean neverTheJdk = receiver.equals("this") || records.contains(receiver);
      changed |= !neverTheJdk && !HARMLESS.contains(name);
    } else {
      scan(invocation.getArguments(), null);
      String name = invocation.getMethodSelect().toString();
      List<Body> own =
          world.methodsNamed(name).stream().filter(each -> each.owner() == body.owner()).toList();
      doubtIf(own.isEmpty());
      own.forEach(this::stepInto);
    }
    return null;
  }

  /** Without types, a call on an object may reach any of the world's methods of that name. */
  private void call(String name) {
    doubtIf(ESCAPES.contains(name));
    world.methodsNamed(name).forEach(this::stepInto);
  }

  private void stepInto(Body callee) {
    for (RejectionProof frame = this; frame != null; frame = frame.caller) {
      doubtIf(frame.body.equals(callee));
    }
    if (!doubted) {
      RejectionProof inner = new RejectionProof(world, callee, this, Set.of());
      inner.walk();
      changed |= inner.changed;
      doubtIf(inner.doubted);
    }
  }

  /** What a branch changes does not reach the code after it, if its only way out is to return. */
  private boolean changedAfter(@Nullable StatementTree branch, boolean before) {
    changed = before;
    int jumpsBefore = jumps;
    scan(branch, null);
    StatementTree last =
        branch instanceof BlockTree block && !block.getStatements().isEmpty()
            ? block.getStatements().getLast()
            : branch;
    boolean onlyReturns = last instanceof ReturnTree && jumps == jumpsBefore;
    return onlyReturns ? before : changed;
  }

  private void assign(ExpressionTree target) {
    changed |= !(target instanceof IdentifierTree) || world.isField(target.toString());
  }

  private Void doubtIf(boolean reason) {
    doubted |= reason;
    return null;
  }
}
