package dev.tern.core.schema;

import dev.tern.api.Instances;
import dev.tern.api.Interceptor;
import dev.tern.api.Intercepts;
import dev.tern.api.Services;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.core.AbsentUpdate;
import dev.tern.core.ActorId;
import dev.tern.core.UnknownType;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The actor types that a node hosts, and the interceptors that stand before them. */
public final class Catalog {
  private final Int2ObjectOpenHashMap<ActorType<?>> byId = new Int2ObjectOpenHashMap<>();
  private final Map<String, ActorType<?>> byName = new TreeMap<>();
  private final Int2IntOpenHashMap dropMarks = new Int2IntOpenHashMap();
  private final ValueClasses valueClasses;
  private final Services services;
  private final Schema schema;
  private boolean hasEffects;
  private boolean hasPresence;

  private final List<Interceptor> interceptors;

  public Catalog(Iterable<? extends ActorType<?>> types) {
    this(types, List.of());
  }

  public Catalog(Iterable<? extends ActorType<?>> types, List<Interceptor> interceptors) {
    this(types, interceptors, Services.NONE);
  }

  /** Throws {@link IllegalArgumentException} if a constructor takes a service that is missing. */
  public Catalog(
      Iterable<? extends ActorType<?>> types, List<Interceptor> interceptors, Services services) {
    this.interceptors =
        interceptors.stream().sorted(Comparator.comparingInt(Catalog::orderOf)).toList();
    this.services = services;
    for (ActorType<?> declared : types) {
      ActorType<?> type = declared.with(services);
      hasEffects |= type.mayHaveReminders();
      hasPresence |= type.hasPresence();
      ActorType<?> clash = byId.put(type.id(), type);
      if (clash != null) {
        throw new IllegalArgumentException(
            "actor types " + clash.name() + " and " + type.name() + " share an id; rename one");
      }
      byName.put(type.name(), type);
      dropMarks.put(type.id(), DropMarks.of(type.state()));
    }
    schema = Schema.of(byName.values());
    valueClasses = new ValueClasses(byName.values());
  }

  public Schema schema() {
    return schema;
  }

  /** See {@link DropMarks}. */
  public int dropMark(ActorType<?> type) {
    return dropMarks.get(type.id());
  }

  public ValueClasses valueClasses() {
    return valueClasses;
  }

  public Services services() {
    return services;
  }

  /** Whether any actor may have a reminder. */
  public boolean hasEffects() {
    return hasEffects;
  }

  public boolean hasPresence() {
    return hasPresence;
  }

  public @Nullable ActorType<?> type(int id) {
    return byId.get(id);
  }

  /** For what needs none of the type's code. */
  public ActorType<?> typeOrStandIn(int id) {
    return type(id) instanceof ActorType<?> it ? it : new UnknownType(id);
  }

  public @Nullable ActorType<?> type(String name) {
    return byName.get(name);
  }

  public @Nullable ActorMethod method(ActorId actor, int methodId) {
    ActorType<?> type = type(actor.type());
    return type == null ? null : type.method(methodId);
  }

  /** In the order in which they run. */
  public List<Interceptor> interceptors() {
    return interceptors;
  }

  private static int orderOf(Interceptor interceptor) {
    Intercepts marked = interceptor.getClass().getAnnotation(Intercepts.class);
    return marked == null ? 0 : marked.order();
  }

  /** The update that a receipt names. Null if this build can have no copy of its actor. */
  public @Nullable ActorMethod methodOfReceipt(ActorId actor, int methodId) {
    ActorMethod known = method(actor, methodId);
    return known == null
            && type(actor.type()) instanceof ActorType<?> type
            && type.instances() == Instances.MULTI
        ? new AbsentUpdate(type, methodId)
        : known;
  }

  /**
   * What a call is told whose type or method is not here. A caller takes their ids from a build
   * that has them, and another node may have run the call on that build. So this is never final.
   */
  public Answer.Refused lacking(ActorId actor) {
    return new Answer.Refused(
        Answer.Cause.STORE_UNAVAILABLE,
        type(actor.type()) instanceof ActorType<?> type
            ? "this node's build of "
                + type.name()
                + " lacks the method; try again once every node has the caller's build"
            : "this node's build has no such actor type; check that its jar is deployed to every node");
  }

  /**
   * Null unless a caller would read a method's result as another type. It is not final, for the
   * same reason as {@link #lacking}.
   */
  public static Answer.@Nullable Refused objectionToResult(ActorMethod method, int expectedMark) {
    return expectedMark == 0 || expectedMark == method.resultMark()
        ? null
        : new Answer.Refused(
            Answer.Cause.STORE_UNAVAILABLE,
            "in this node's build %s.%s returns %s, and in the caller's another type; give both the same build"
                .formatted(method.type().name(), method.name(), method.result().describe()));
  }

  public Collection<ActorType<?>> types() {
    return Collections.unmodifiableCollection(byName.values());
  }
}
