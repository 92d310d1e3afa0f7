package dev.tern.core.task;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a task's calls so far mean, in a form that holds across builds. A build may drop any field
 * of an argument, so each field has a hash of its own.
 *
 * @param calls hashes their order, actors, methods, options, and all of their arguments but fields
 * @param fields by the hash of a field's path from its method, the hash of the values that it had
 * @param marks a hash of each call that its step adds, for {@link CallNumbers}, or none
 * @param firstMarked the number of the first of those
 */
record CallsDigest(long calls, Map<Long, Long> fields, int firstMarked, List<Integer> marks) {
  CallsDigest(long calls, Map<Long, Long> fields) {
    this(calls, fields, 0, List.of());
  }

  CallsDigest withMarks(int first, List<Integer> ofStep) {
    return new CallsDigest(calls, fields, first, ofStep);
  }

  /** Whether the calls are the same, but for fields that only one side has. */
  boolean agreesWith(CallsDigest other) {
    return calls == other.calls
        && fields.entrySet().stream()
            .allMatch(
                it -> it.getValue().equals(other.fields.getOrDefault(it.getKey(), it.getValue())));
  }

  static CallsDigest read(Input in) {
    long calls = in.readLong();
    Map<Long, Long> fields = new TreeMap<>();
    for (int left = in.readCount(); left > 0; left--) {
      fields.put(in.readLong(), in.readLong());
    }
    return new CallsDigest(calls, fields, in.readVarInt(), in.readList(Input::readInt));
  }

  void write(Output out) {
    out.writeLong(calls).writeVarLong(fields.size());
    fields.forEach((path, values) -> out.writeLong(path).writeLong(values));
    out.writeVarLong(firstMarked).writeList(marks, (mark, _) -> out.writeInt(mark));
  }
}
