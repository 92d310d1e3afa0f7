package dev.tern.bench.check;

import dev.tern.bench.check.Observation.Accepted;
import dev.tern.bench.check.Observation.Confirmed;
import dev.tern.bench.check.Observation.Place;
import dev.tern.bench.check.Observation.View;
import dev.tern.bench.check.Observation.Write;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Observations on their way to a checker's thread, in order. The three that every tentative update
 * makes are laid out flat: as objects, each costs that thread a cache miss or three, and one hot
 * actor's all go to one thread.
 */
final class ObservationBatch {
  private static final int CAPACITY_BYTES = 32 << 10;
  private static final int LONGEST_BYTES = 80;

  private enum Form {
    ACCEPTED,
    VIEW,
    CONFIRMED,
    OBJECT;

    static final Form[] ALL = values();
  }

  private final ByteBuffer flat = ByteBuffer.allocate(CAPACITY_BYTES);
  private final List<Observation> objects = new ArrayList<>();
  private int size;

  int size() {
    return size;
  }

  boolean full() {
    return flat.remaining() < LONGEST_BYTES;
  }

  void add(Observation observation) {
    size++;
    switch (observation) {
      case Accepted it -> begin(Form.ACCEPTED).putInt(it.actor());
      case View it -> {
        begin(Form.VIEW).putInt(it.actor()).putInt(it.region()).putLong(it.id());
        flat.putLong(it.prefix()).putLong(it.version()).putLong(it.chain());
        put(it.place());
      }
      case Confirmed it -> {
        Write write = it.write();
        begin(Form.CONFIRMED).putInt(it.actor());
        flat.putLong(write.id()).putInt(write.round()).putInt(write.region());
        put(write.accepted()).putLong(it.version()).putLong(it.chain());
        put(it.won()).putLong(it.floor());
        put(it.place());
      }
      default -> {
        begin(Form.OBJECT);
        objects.add(observation);
      }
    }
  }

  /** Gives out what was added. It can be done once. */
  void unpack(Consumer<Observation> each) {
    Iterator<Observation> others = objects.iterator();
    for (flat.flip(); flat.hasRemaining(); ) {
      each.accept(
          switch (Form.ALL[flat.get()]) {
            case ACCEPTED -> new Accepted(flat.getInt());
            case VIEW -> view();
            case CONFIRMED -> confirmed();
            case OBJECT -> others.next();
          });
    }
  }

  private View view() {
    return new View(
        flat.getInt(),
        flat.getInt(),
        flat.getLong(),
        flat.getLong(),
        flat.getLong(),
        flat.getLong(),
        place());
  }

  private Confirmed confirmed() {
    return new Confirmed(
        flat.getInt(),
        new Write(flat.getLong(), flat.getInt(), flat.getInt(), flat.get() != 0),
        flat.getLong(),
        flat.getLong(),
        flat.get() != 0,
        flat.getLong(),
        place());
  }

  private Place place() {
    return new Place(flat.getLong(), flat.getLong());
  }

  private ByteBuffer begin(Form form) {
    return flat.put((byte) form.ordinal());
  }

  private ByteBuffer put(boolean flag) {
    return flat.put((byte) (flag ? 1 : 0));
  }

  private void put(Place place) {
    flat.putLong(place.epoch()).putLong(place.position());
  }
}
