package dev.tern.core.task;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.weave.WorkSite;
import dev.tern.core.task.CapturedValue.Code;
import dev.tern.core.task.CapturedValue.Data;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The blocking work that one step adds, by the numbers of its calls, lowest first. */
record StepWork(Map<Integer, WorkMark> marks) {
  static final StepWork NONE = new StepWork(Map.of());

  /** A step with more leaves out single fields, so no build may then add or drop one. */
  private static final int MOST_WITH_FIELDS = 1024;

  private static final int HAS_SOURCE = 1;
  private static final int IS_CODE = 2;
  private static final int HAS_FIELDS = 4;
  private static final int HAS_MAKING = 8;

  static StepWork read(Input in) {
    List<WorkSite> sites = new ArrayList<>(1);
    Map<Integer, WorkMark> marks = new LinkedHashMap<>();
    for (int left = in.readCount(); left > 0; left--) {
      marks.put(in.readVarInt(), readMark(in, sites));
    }
    return new StepWork(marks);
  }

  void write(Output out) {
    Map<WorkSite, Integer> sites = new HashMap<>();
    out.writeVarLong(marks.size());
    marks.forEach((number, mark) -> write(mark, out.writeVarLong(number), sites));
  }

  private static WorkMark readMark(Input in, List<WorkSite> sites) {
    int site = in.readVarInt();
    if (site == sites.size()) {
      sites.add(
          new WorkSite(
              in.readString(),
              in.readVarInt(),
              in.readInt(),
              in.readList(Input::readInt),
              List.of(),
              in.readBoolean() ? in.readInt() : 0));
    }
    return new WorkMark(sites.get(site), in.readList(_ -> readValue(in, sites)));
  }

  private static CapturedValue readValue(Input in, List<WorkSite> sites) {
    int flags = in.readByte();
    int source = (flags & HAS_SOURCE) != 0 ? in.readInt() : 0;
    if ((flags & IS_CODE) != 0) {
      return new Code(source, readMark(in, sites));
    }
    int making = (flags & HAS_MAKING) != 0 ? in.readInt() : 0;
    if ((flags & HAS_FIELDS) == 0) {
      return new Data(source, making, in.readInt(), 0, 0, Map.of());
    }
    Data value =
        new Data(source, making, in.readInt(), in.readInt(), in.readInt(), new LinkedHashMap<>());
    for (int left = in.readCount(); left > 0; left--) {
      value.fields().put(in.readInt(), in.readInt());
    }
    return value;
  }

  /** A site is written out where the step first has it. */
  private void write(WorkMark mark, Output out, Map<WorkSite, Integer> sites) {
    WorkSite site = mark.site();
    out.writeVarLong(sites.getOrDefault(site, sites.size()));
    if (sites.putIfAbsent(site, sites.size()) == null) {
      out.writeString(site.method()).writeVarLong(site.index()).writeInt(site.code());
      out.writeList(site.pieces(), (it, _) -> out.writeInt(it)).writeBoolean(site.isLone());
      if (site.isLone()) {
        out.writeInt(site.loneOperations());
      }
    }
    out.writeList(mark.values(), (it, _) -> write(it, out, sites));
  }

  private void write(CapturedValue value, Output out, Map<WorkSite, Integer> sites) {
    int kind = value instanceof Data it ? (it.paths() == 0 ? 0 : HAS_FIELDS) : IS_CODE;
    int making = value instanceof Data it ? it.making() : 0;
    out.writeByte(kind | (value.source() == 0 ? 0 : HAS_SOURCE) | (making == 0 ? 0 : HAS_MAKING));
    if (value.source() != 0) {
      out.writeInt(value.source());
    }
    if (making != 0) {
      out.writeInt(making);
    }
    switch (value) {
      case Code it -> write(it.mark(), out, sites);
      case Data it when it.paths() == 0 -> out.writeInt(it.rest());
      case Data it -> {
        Map<Integer, Integer> fields = marks.size() > MOST_WITH_FIELDS ? Map.of() : it.fields();
        out.writeInt(it.rest()).writeInt(it.paths()).writeInt(it.all()).writeVarLong(fields.size());
        fields.forEach((path, hash) -> out.writeInt(path).writeInt(hash));
      }
    }
  }
}
