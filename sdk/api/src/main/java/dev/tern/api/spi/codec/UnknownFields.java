package dev.tern.api.spi.codec;

import dev.tern.api.spi.IncompleteArgument;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.NewerArgument;
import dev.tern.api.spi.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The fields of one decoded state that this build does not declare, so that it can write back what
 * another build stored. They stay with the very object that they were read for. A value that the
 * actor makes anew has none, so only the fields of the actor itself are sure to be written back.
 *
 * <p>An unknown field that this build has not dropped is called <i>newer</i>: a later build uses
 * it.
 */
public final class UnknownFields {
  /** The unknown fields of one struct, as they were encoded. */
  public static final class Remainder {
    private final Output bytes = new Output(32);
    private int[] ids = {};
    private int places;
    private boolean newer;

    int count() {
      return ids.length;
    }

    boolean has(int id) {
      return Arrays.stream(ids).anyMatch(it -> it == id);
    }

    private boolean hasValueUnder(Set<Integer> sought) {
      Input in = new Input(bytes.array(), 0, bytes.size());
      for (int id : ids) {
        int tag = in.readInt();
        if (!sought.contains(id)) {
          Field.skip(tag, in);
        } else if (UnmovedValues.isValue(tag, in, 0)) {
          return true;
        }
      }
      return false;
    }

    void write(Output out) {
      out.writeRaw(bytes.array(), 0, bytes.size());
      if (out.sharing() instanceof SharedWriting sharing) {
        sharing.pass(places);
      }
    }
  }

  /** Stands for the newer fields of all results, so that a task which returns one loses none. */
  private static final UnknownFields OF_RESULTS = new UnknownFields();

  private final IdentityHashMap<Object, Remainder> remainders = new IdentityHashMap<>();

  private int structsWithNewerFields;

  /** How often such a struct has been written. */
  private int newerWritten;

  /** Whether a newer field holds an object that is also held elsewhere. */
  private boolean sharesWithNewerField;

  /** The first field that this build declares and the input lacked, unless on purpose. */
  private @Nullable Field lacking;

  private UnknownFields() {}

  /** Passes over a field whose tag has been read, and adds it to the struct's earlier ones. */
  public static @Nullable Remainder skip(
      int tag, boolean dropped, Input in, @Nullable Remainder earlier) {
    int start = in.position();
    int places = Signatures.skip(Signatures.read(tag & 0xFF, in, 0), in, 0);
    if (tag == Links.FIELD.tag() || tag == Field.LEFT_OUT.tag() || Migrations.isMark(tag)) {
      // Each save finds the links anew, and leaves nothing out. A build writes its own marks.
      return earlier;
    }
    if (in.sharing() instanceof SharedReading sharing && sharing.pass(places) && !dropped) {
      keptWith(in).sharesWithNewerField = true;
    }
    Remainder remainder = earlier == null ? new Remainder() : earlier;
    remainder.places += places;
    remainder.bytes.writeInt(tag).writeRaw(in.array(), start, in.position() - start);
    remainder.ids = Arrays.copyOf(remainder.ids, remainder.count() + 1);
    remainder.ids[remainder.count() - 1] = Field.idIn(tag);
    remainder.newer |= !dropped;
    return remainder;
  }

  /** Notes with the input what was passed over in reading a struct, and returns the struct. */
  public static <T> T attach(T struct, @Nullable Remainder remainder, Input in) {
    if (remainder != null) {
      UnknownFields all = keptWith(in);
      all.remainders.put(struct, remainder);
      all.structsWithNewerFields += remainder.newer ? 1 : 0;
    }
    return struct;
  }

  /** Notes with the input what a struct lacks. Its {@code count} fields are in {@code stored}. */
  static void noteLacking(Codec<?> struct, Input stored, int count, Input in) {
    if (in.unknownFields() instanceof UnknownFields all && all.lacking != null) {
      return;
    }
    List<Field> needed = new ArrayList<>(((Shape.Struct) struct.shape()).readableFields());
    List<Field> migrated = needed.stream().filter(Field::isMigrated).toList();
    for (int left = count; left > 0; left--) {
      int tag = stored.readInt();
      if (tag == Field.LEFT_OUT.tag()) {
        needed.removeIf(Field::isOptional);
      }
      needed.removeIf(it -> Field.idIn(it.tag()) == Field.idIn(tag) && !Migrations.isMark(tag));
      Field.skip(tag, stored);
    }
    List<String> computed = new ArrayList<>();
    migrated.forEach(it -> computed.addAll(it.targets()));
    migrated.stream().filter(needed::contains).forEach(it -> computed.removeAll(it.targets()));
    needed.removeIf(it -> it.isMigrated() || computed.contains(it.storedName()));
    if (!needed.isEmpty()) {
      keptWith(in).lacking = needed.getFirst();
    }
  }

  /**
   * Throws {@link NewerArgument} if the arguments that were read had a newer field, or else {@link
   * IncompleteArgument} if they lacked one.
   */
  public static void requireSameFields(Input arguments) {
    if (arguments.unknownFields() instanceof UnknownFields all) {
      if (all.structsWithNewerFields > 0) {
        throw new NewerArgument();
      }
      if (all.lacking != null) {
        throw new IncompleteArgument(all.lacking);
      }
    }
  }

  /** The first field that this build declares, and what was read from an input lacked. */
  public static @Nullable Field lackingIn(Input in) {
    return in.unknownFields() instanceof UnknownFields all ? all.lacking : null;
  }

  /** Has the newer fields of a result that was read stay with their objects. */
  public static void carryNewer(Input result) {
    if (result.unknownFields() instanceof UnknownFields all) {
      all.remainders.forEach(
          (struct, remainder) -> {
            if (remainder.newer) {
              CarriedFields.put(struct, remainder);
            }
          });
    }
  }

  /** Where to encode a task's result, which may hold one that {@link #carryNewer} saw. */
  public static Output carryingOutput() {
    Output out = new Output();
    out.setUnknownFields(OF_RESULTS);
    return out;
  }

  /**
   * Whether an update could lose something of a newer field: one of a record or class within this
   * actor, or one that shares an object, which would be written back as a stale copy.
   */
  public boolean hasNewerWithin(Object actor) {
    return sharesWithNewerField
        || structsWithNewerFields > (of(actor) instanceof Remainder own && own.newer ? 1 : 0);
  }

  /** Whether a field with one of these ids, in whichever struct, holds a value. */
  boolean hasValueUnder(Set<Integer> ids) {
    for (Remainder remainder : remainders.values()) {
      if (remainder.hasValueUnder(ids)) {
        return true;
      }
    }
    return false;
  }

  static UnknownFields keptWith(Input in) {
    UnknownFields all = in.unknownFields() instanceof UnknownFields it ? it : new UnknownFields();
    in.setUnknownFields(all);
    return all;
  }

  @Nullable Remainder of(Object struct) {
    if (equals(OF_RESULTS)) {
      return CarriedFields.of(struct);
    }
    Remainder found = remainders.get(struct);
    newerWritten += found != null && found.newer ? 1 : 0;
    return found;
  }

  /** How many structs with newer fields have been read from an input. */
  static int newerIn(Input in) {
    return in.unknownFields() instanceof UnknownFields all ? all.structsWithNewerFields : 0;
  }

  /** How many of those a writer comes across. */
  int newerWrittenBy(Consumer<Output> writer) {
    int before = newerWritten;
    Output out = new Output();
    out.setUnknownFields(this);
    writer.accept(out);
    return newerWritten - before;
  }
}
