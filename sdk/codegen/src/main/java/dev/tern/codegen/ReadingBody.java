package dev.tern.codegen;

import com.sun.source.tree.AssignmentTree;
import com.sun.source.tree.BinaryTree;
import com.sun.source.tree.ClassTree;
import com.sun.source.tree.CompoundAssignmentTree;
import com.sun.source.tree.ConditionalExpressionTree;
import com.sun.source.tree.ConstantCaseLabelTree;
import com.sun.source.tree.IdentifierTree;
import com.sun.source.tree.MemberReferenceTree;
import com.sun.source.tree.MemberSelectTree;
import com.sun.source.tree.MethodInvocationTree;
import com.sun.source.tree.MethodTree;
import com.sun.source.tree.NewArrayTree;
import com.sun.source.tree.NewClassTree;
import com.sun.source.tree.Tree;
import com.sun.source.tree.TryTree;
import com.sun.source.tree.TypeCastTree;
import com.sun.source.tree.UnaryTree;
import com.sun.source.tree.VariableTree;
import com.sun.source.util.TreeScanner;
import dev.tern.api.EventLog;
import dev.tern.api.Ranking;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedList;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.lang.model.element.ExecutableElement;
import org.jspecify.annotations.Nullable;

/**
 * Checks one method for a {@link QueryProof}. It may assign its own variables, fill collections and
 * arrays that it has made, and call what is known only to read. Whatever is not listed here fails.
 */
final class ReadingBody extends TreeScanner<Void, Void> {
  /** No method of the JDK by one of these names changes its receiver or its arguments. */
  private static final Set<String> READERS =
      words(
          """
          size isEmpty get getOrDefault getFirst getLast getKey getValue contains containsAll
          containsKey containsValue indexOf keySet values entrySet subList reversed first last
          firstKey lastKey firstEntry lastEntry floorEntry ceilingEntry headMap tailMap subMap peek
          peekFirst peekLast forEach stream filter map flatMap mapToInt mapToLong mapToObj boxed
          sorted distinct limit skip count sum min max anyMatch allMatch noneMatch findFirst toList
          collect toSet joining of ofNullable empty copyOf copyOfRange isPresent orElse orElseThrow
          comparing comparingInt comparingLong comparingByKey comparingByValue thenComparing
          naturalOrder reverseOrder length charAt substring startsWith endsWith join format
          formatted valueOf abs clamp floorMod equals hashCode toString compareTo compare name
          ordinal key now isBefore isAfter toEpochMilli clone after cardinality nextSetBit signum
          multiply subtract divide negate setScale longValue intValue doubleValue toPlainString
          plus minus plusDays minusDays atZone toLocalDate toInstant scoreOf rankOf countAbove
          range restoreEra""");

  private static final Set<String> COLLECTIONS =
      words("ArrayList ArrayDeque LinkedHashMap LinkedHashSet TreeMap TreeSet");

  private static final Set<String> JDK_CLASSES =
      words(
          "List Set Map Optional Arrays Collectors Comparator Objects Math String Integer Long Double");

  /** These of the JDK's are handed nothing. */
  private static final Set<String> ALOOF = words("System.nanoTime Thread.onSpinWait");

  /** What a collection that the method has made may be told. None changes its arguments. */
  private static final Set<String> FILLERS = words("add addAll addFirst addLast put sort");

  /** A call by one of these names may be the JDK's, even if the application declares one too. */
  private static final Set<String> JDK_METHODS =
      Stream.of(
              ArrayList.class,
              LinkedList.class,
              LinkedHashMap.class,
              TreeMap.class,
              TreeSet.class,
              Map.Entry.class,
              EventLog.class,
              Ranking.class,
              BitSet.class,
              Arrays.class,
              String.class,
              Stream.class,
              Collectors.class)
          .flatMap(it -> Stream.of(it.getMethods()))
          .map(Method::getName)
          .collect(Collectors.toUnmodifiableSet());

  private final QueryProof proof;
  private final PureHelpers helpers;
  private final ExecutableElement element;
  private final MethodTree method;
  private final Consumer<String> calls;
  private final Set<String> variables = new HashSet<>();

  /** The variables that are filled, and where. */
  private final Map<String, Tree> filled = new LinkedHashMap<>();

  /** The variables that may hold something other than a collection or an array made here. */
  private final Set<String> borrowed = new HashSet<>();

  private Tree current;
  private @Nullable Tree obstacle;

  /** {@code calls} is told the name of each method that must pass too. */
  ReadingBody(
      QueryProof proof,
      PureHelpers helpers,
      ExecutableElement element,
      MethodTree method,
      Consumer<String> calls) {
    this.element = element;
    this.helpers = helpers;
    this.proof = proof;
    this.method = method;
    this.current = method;
    this.calls = calls;
  }

  /** The first place that may change the state, or null if the method passes. */
  @Nullable Tree obstacle() {
    scan(method.getParameters(), null);
    scan(method.getBody(), null);
    filled.keySet().retainAll(borrowed);
    return obstacle != null ? obstacle : filled.values().stream().findFirst().orElse(null);
  }

  @Override
  public Void scan(@Nullable Tree node, Void unused) {
    Tree outer = current;
    current = node == null ? outer : node;
    switch (node) {
      case null -> {}
      case VariableTree it -> declare(it);
      case IdentifierTree it -> require(isValue(it.toString()));
      case MemberSelectTree it -> select(it);
      case MethodInvocationTree it -> invoke(it);
      case MemberReferenceTree it -> call(it.getQualifierExpression(), it.getName().toString());
      case NewClassTree it -> create(it);
      case AssignmentTree it -> assign(it.getVariable(), it.getExpression());
      case CompoundAssignmentTree it -> assign(it.getVariable(), it.getExpression());
      case UnaryTree it when it.getKind().name().endsWith("CREMENT") ->
          assign(it.getExpression(), null);
      case BinaryTree it ->
          Stream.of(it.getLeftOperand(), it.getRightOperand()).forEach(this::operand);
      case TypeCastTree it -> scan(it.getExpression(), null);
      case ConstantCaseLabelTree _ -> {}
      case ClassTree _, TryTree _ -> require(false);
      default -> super.scan(node, null);
    }
    current = outer;
    return null;
  }

  private void declare(VariableTree variable) {
    String name = variable.getName().toString();
    scan(variable.getInitializer(), null);
    variables.add(name);
    if (!isOwn(variable.getInitializer())) {
      borrowed.add(name);
    }
  }

  /** Whether a value can be no part of the state. */
  private boolean isOwn(@Nullable Tree value) {
    return switch (value) {
      case NewClassTree _, NewArrayTree _ -> true;
      case ConditionalExpressionTree it ->
          isOwn(it.getTrueExpression()) && isOwn(it.getFalseExpression());
      case MethodInvocationTree call when call.getMethodSelect() instanceof MemberSelectTree it ->
          isClass(it.getExpression())
              && helpers.makesItsResult(
                  it.getExpression().toString(), it.getIdentifier().toString());
      case null, default -> false;
    };
  }

  private boolean seesNoState(MethodInvocationTree invocation) {
    return invocation.getMethodSelect() instanceof MemberSelectTree it
        && isClass(it.getExpression())
        && ((ALOOF.contains(it.toString()) && isOfJdk(it.getExpression().toString()))
            || helpers.seesNoState(it.getExpression().toString(), it.getIdentifier().toString()));
  }

  private boolean isClass(Tree receiver) {
    return receiver instanceof IdentifierTree it
        && !variables.contains(it.toString())
        && !proof.declaresField(it.toString());
  }

  private boolean isOfJdk(String name) {
    return !variables.contains(name) && helpers.isOfJdk(name);
  }

  /** Null unless the call is of {@link System#arraycopy}. */
  private @Nullable Tree copiedInto(MethodInvocationTree invocation) {
    return invocation.getMethodSelect() instanceof MemberSelectTree it
            && it.toString().equals("System.arraycopy")
            && isOfJdk("System")
            && invocation.getArguments().size() == 5
        ? invocation.getArguments().get(2)
        : null;
  }

  private boolean isValue(String name) {
    return proof.declaresField(name)
        ? proof.isPlainField(name)
        : variables.contains(name) || (name.equals("this") && proof.knowsAllFields());
  }

  /** Whether a name can stand for nothing but one of the method's variables. */
  private boolean isVariable(@Nullable Tree place) {
    return place instanceof IdentifierTree it
        && variables.contains(it.toString())
        && !proof.declaresField(it.toString());
  }

  private void select(MemberSelectTree field) {
    String name = field.getIdentifier().toString();
    require(proof.declaresField(name) ? proof.isPlainField(name) : name.equals("length"));
    scanOwner(field.getExpression());
  }

  /** An enum's constant may be compared. */
  private void operand(Tree value) {
    if (!(value instanceof MemberSelectTree it && proof.isEncoded(it.getExpression().toString()))) {
      scan(value, null);
    }
  }

  private void assign(Tree place, @Nullable Tree value) {
    require(isVariable(place));
    borrowed.add(place.toString());
    scan(value, null);
  }

  private void invoke(MethodInvocationTree invocation) {
    if (copiedInto(invocation) instanceof Tree array) {
      require(isVariable(array));
      filled.put(array.toString(), array);
    } else if (invocation.getMethodSelect() instanceof MemberSelectTree it) {
      if (seesNoState(invocation)) {
        proof.callsUnreadCode();
      } else {
        call(it.getExpression(), it.getIdentifier().toString());
      }
    } else {
      String name = invocation.getMethodSelect().toString();
      require(proof.knowsCallee(element, name));
      calls.accept(name);
    }
    scan(invocation.getArguments(), null);
  }

  private void call(Tree receiver, String name) {
    calls.accept(name);
    if (FILLERS.contains(name) && isVariable(receiver)) {
      filled.put(receiver.toString(), receiver);
      return;
    }
    require(READERS.contains(name) || (proof.declaresMethod(name) && !JDK_METHODS.contains(name)));
    String type = receiver.toString();
    String outer = type.equals("Map.Entry") ? "Map" : type;
    if (!(JDK_CLASSES.contains(outer) && isOfJdk(outer)) && !proof.isEncoded(type)) {
      scanOwner(receiver);
    }
  }

  /** To select a member of {@code this} reaches none of its other fields. */
  private void scanOwner(Tree owner) {
    if (!owner.toString().equals("this")) {
      scan(owner, null);
    }
  }

  private void create(NewClassTree creation) {
    String type = SourceChecks.typeName(creation.getIdentifier());
    require(creation.getClassBody() == null);
    require(
        (COLLECTIONS.contains(type) && isOfJdk(type))
            || type.equals("Rejected")
            || proof.isPlainRecord(type));
    scan(creation.getArguments(), null);
  }

  private void require(boolean holds) {
    if (!holds && obstacle == null) {
      obstacle = current;
    }
  }

  private static Set<String> words(String text) {
    return Set.of(text.split("\\s+"));
  }
}
