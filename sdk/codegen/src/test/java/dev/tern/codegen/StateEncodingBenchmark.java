package dev.tern.codegen;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** Tern's encoding against Jackson's binary ones. journal/state-encoding.md says how to run it. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 4, time = 1)
@Fork(1)
public class StateEncodingBenchmark {
  /** Mostly arrays, like the actors of the workloads. */
  @Actor(Instances.SINGLE)
  public static class Flat {
    public long version;
    public long chain;
    public long[] slots;
    public byte[] body;
  }

  /** Mostly small objects, like an inventory. */
  @Actor(Instances.SINGLE)
  public static class Rich {
    public record Item(String name, int count, long acquiredMs) {}

    public long gold;
    public String title;
    public List<Item> items = new ArrayList<>();
    public Map<String, Long> scores = new LinkedHashMap<>();
  }

  /** Mutable objects, any of which could be held twice. */
  @Actor(Instances.SINGLE)
  public static class Mutable {
    public static final class Tool {
      public String name;
      public int count;
      public long acquiredMs;
    }

    public List<Tool> items = new ArrayList<>();
  }

  @Param({"flat", "rich", "mutable20", "mutable2000"})
  public String state;

  @Param({"tern", "cbor", "smile"})
  public String format;

  private Callable<byte[]> encoder;
  private Callable<Object> decoder;
  private Callable<byte[]> recoder;

  @Setup
  public void prepare() throws Exception {
    if (state.equals("flat")) {
      use(FlatType.INSTANCE, flat(new Random(1)));
    } else if (state.equals("rich")) {
      use(RichType.INSTANCE, rich(new Random(1)));
    } else {
      use(MutableType.INSTANCE, mutable(Integer.parseInt(state.replace("mutable", ""))));
    }
    System.out.printf("%n%s in %s: %d bytes%n", state, format, encoder.call().length);
  }

  @Benchmark
  public byte[] encode() throws Exception {
    return encoder.call();
  }

  @Benchmark
  public Object decode() throws Exception {
    return decoder.call();
  }

  /** As a call does. Objects that are new have no identity hash yet. */
  @Benchmark
  public byte[] decodeAndEncode() throws Exception {
    return recoder.call();
  }

  private <A> void use(ActorType<A> type, A actor) throws IOException {
    if (format.equals("tern")) {
      Output scratch = new Output();
      type.writeState(actor, scratch);
      byte[] bytes = scratch.toBytes();
      decoder = () -> type.readState(new Input(bytes));
      encoder =
          () -> {
            type.writeState(actor, scratch.truncate(0));
            return scratch.toBytes();
          };
      recoder =
          () -> {
            type.writeState(type.readState(new Input(bytes)), scratch.truncate(0));
            return scratch.toBytes();
          };
    } else {
      ObjectMapper mapper = format.equals("cbor") ? new CBORMapper() : new SmileMapper();
      ObjectWriter writer = mapper.writerFor(actor.getClass());
      ObjectReader reader = mapper.readerFor(actor.getClass());
      byte[] bytes = writer.writeValueAsBytes(actor);
      decoder = () -> reader.readValue(bytes);
      encoder = () -> writer.writeValueAsBytes(actor);
      recoder = () -> writer.writeValueAsBytes(reader.readValue(bytes));
    }
  }

  private static Flat flat(Random random) {
    Flat flat = new Flat();
    flat.version = 1_000;
    flat.chain = random.nextLong();
    flat.slots = random.longs(64, 0, 600).toArray();
    flat.body = new byte[1024];
    random.nextBytes(flat.body);
    return flat;
  }

  private static Mutable mutable(int items) {
    Mutable mutable = new Mutable();
    for (int i = 0; i < items; i++) {
      Mutable.Tool item = new Mutable.Tool();
      item.name = "item-" + i;
      item.count = i;
      mutable.items.add(item);
    }
    return mutable;
  }

  private static Rich rich(Random random) {
    Rich rich = new Rich();
    rich.gold = 12_345;
    rich.title = "Keeper of the Last Lantern";
    for (int i = 0; i < 20; i++) {
      rich.items.add(new Rich.Item("item-" + i, random.nextInt(99), 1_800_000_000_000L + i));
      rich.scores.put("level-" + i, random.nextLong(100_000));
    }
    return rich;
  }
}
