package dev.tern.store.raft.group;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;

/** A machine that lists the number at the start of each entry. It reaches its disk when closed. */
final class Ledger implements ReplicatedStateMachine {
  private static final byte[] COLD_START = {0};
  private static final String FILE = "ledger";

  private final Path folder;
  private final BooleanSupplier diskFull;
  private List<Long> numbers = new ArrayList<>();
  private long appliedIndex;
  private int loads;
  private int heldAtColdStart = -1;

  /** Whether snapshots fail, as RocksDB's do after some errors until it is opened again. */
  volatile boolean savesFail;

  /** Whether a bit of the next snapshot flips as soon as it is written. */
  volatile boolean nextSaveRots;

  /** Runs once a snapshot has its index, while entries are still applied. */
  volatile Runnable beforeSave = () -> {};

  /** Whether the heap runs out in the middle of the next entry. */
  volatile boolean heapRunsOut;

  /** How much data it claims to hold. */
  volatile long sizeBytes;

  /** Files that stand for tables which are in no snapshot yet. */
  final List<Path> tables = new CopyOnWriteArrayList<>();

  Ledger(Path folder, BooleanSupplier diskFull) throws IOException {
    this.folder = folder;
    this.diskFull = diskFull;
    if (Files.exists(folder.resolve(FILE))) {
      read(folder);
    }
  }

  static byte[] entry(long number, int bytes) {
    return new Output().writeLong(number).writeRaw(new byte[bytes - 8]).toBytes();
  }

  synchronized List<Long> numbers() {
    return List.copyOf(numbers);
  }

  synchronized int size() {
    return numbers.size();
  }

  /** How many numbers came before the last cold start that it has applied, or -1. */
  synchronized int heldAtColdStart() {
    return heldAtColdStart;
  }

  @Override
  public byte[] coldStart(long id) {
    return COLD_START;
  }

  synchronized int loads() {
    return loads;
  }

  @Override
  public synchronized long appliedIndex() {
    return appliedIndex;
  }

  @Override
  public synchronized byte[] apply(long index, long term, Input entry) throws IOException {
    if (diskFull.getAsBoolean()) {
      throw new IOException("No space left on device");
    }
    appliedIndex = index;
    if (entry.remaining() == COLD_START.length) {
      heldAtColdStart = numbers.size();
      return COLD_START;
    }
    numbers.add(entry.readLong());
    if (heapRunsOut) {
      heapRunsOut = false;
      throw new OutOfMemoryError("Java heap space");
    }
    return new Output().writeLong(numbers.size()).toBytes();
  }

  @Override
  public void save(Path target) throws IOException {
    beforeSave.run();
    if (savesFail) {
      throw new IOException("a background error");
    }
    write(target);
    if (nextSaveRots) {
      nextSaveRots = false;
      Folder.flipBit(target.resolve(FILE), 20);
    }
  }

  @Override
  public long sizeBytes() {
    return sizeBytes;
  }

  @Override
  public List<Path> files() {
    return List.copyOf(tables);
  }

  @Override
  public void verify(Path file) throws IOException {
    try {
      ChecksummedBytes.open(new Input(Files.readAllBytes(file)));
    } catch (Malformed e) {
      throw new CorruptData("a file of the ledger is damaged", e);
    }
  }

  private synchronized void write(Path target) throws IOException {
    Output out =
        ChecksummedBytes.write(
            new Output(),
            body -> body.writeVarLong(appliedIndex).writeList(numbers, (n, to) -> to.writeLong(n)));
    Files.write(Files.createDirectories(target).resolve(FILE), out.toBytes());
  }

  @Override
  public synchronized void load(Path source) throws IOException {
    loads++;
    read(source);
  }

  private void read(Path source) throws IOException {
    try {
      Input in = ChecksummedBytes.open(new Input(Files.readAllBytes(source.resolve(FILE))));
      appliedIndex = in.readVarLong();
      numbers = in.readList(Input::readLong);
    } catch (Malformed e) {
      throw new CorruptData("the ledger is damaged", e);
    }
  }

  @Override
  public void close() {
    try {
      write(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
