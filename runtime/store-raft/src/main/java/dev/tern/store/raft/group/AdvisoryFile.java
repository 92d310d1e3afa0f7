package dev.tern.store.raft.group;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.store.raft.group.log.DurableFolders;
import dev.tern.store.raft.group.scrub.UncachedFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** A small file that is written in place. One that is missing, torn or unreadable says nothing. */
final class AdvisoryFile {
  private final Path folder;
  private final Path file;
  private boolean nameSynced;

  AdvisoryFile(Path folder, String name) {
    this.folder = folder;
    file = folder.resolve(name);
  }

  boolean isMissing() {
    return Files.notExists(file);
  }

  <T> T read(Function<Input, T> reader, T nothing) {
    try {
      return readIfSound(reader).orElse(nothing);
    } catch (IOException _) {
      return nothing;
    }
  }

  /** Empty if the file is missing or damaged. A read that fails may pass later, so that throws. */
  <T> Optional<T> readIfSound(Function<Input, T> reader) throws IOException {
    try {
      return Files.exists(file)
          ? Optional.of(reader.apply(ChecksummedBytes.open(new Input(UncachedFile.readAll(file)))))
          : Optional.empty();
    } catch (Malformed _) {
      return Optional.empty();
    }
  }

  /** Blocks until the note is durable. */
  void write(Consumer<Output> note) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
      channel.write(ByteBuffer.wrap(ChecksummedBytes.write(new Output(), note).toBytes()));
      channel.force(false);
    }
    if (!nameSynced) {
      DurableFolders.sync(folder);
      nameSynced = true;
    }
  }
}
