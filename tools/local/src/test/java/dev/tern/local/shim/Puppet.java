package dev.tern.local.shim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/**
 * Runs under the shim in place of a node, does what each line of input says, and answers in a line.
 */
final class Puppet {
  private final Path data;
  private final Map<String, FileChannel> files = new HashMap<>();
  private final Map<String, RocksDB> databases = new HashMap<>();

  private Puppet(Path data) {
    this.data = data;
  }

  public static void main(String[] args) throws IOException {
    var puppet = new Puppet(Path.of(args[0]));
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      try {
        System.out.println(puppet.obey(List.of(line.split(" "))));
      } catch (IOException | RocksDBException e) {
        System.out.println("failed: " + e.getMessage());
      }
    }
  }

  private Object obey(List<String> words) throws IOException, RocksDBException {
    String subject = words.getLast();
    switch (words.getFirst()) {
      case "append" -> file(subject).position(file(subject).size()).write(bytes(words.get(1)));
      case "overwrite" -> file(subject).write(bytes(words.get(1)), Long.parseLong(words.get(2)));
      case "truncate" -> file(subject).truncate(Long.parseLong(words.get(1)));
      case "sync" -> file(subject).force(false);
      case "sync-read-only" -> {
        try (FileChannel reader = FileChannel.open(data.resolve(subject))) {
          reader.force(true);
        }
      }
      case "close" -> {
        file(subject).close();
        files.remove(subject);
      }
      case "rename" -> Files.move(data.resolve(words.get(1)), data.resolve(subject));
      case "delete" -> Files.delete(data.resolve(subject));
      case "put" ->
          database(subject)
              .put(
                  new WriteOptions().setSync(words.get(1).equals("synced")),
                  words.get(1).getBytes(UTF_8),
                  new byte[] {1});
      case "clock" -> {
        return System.currentTimeMillis();
      }
      case "echo" -> {
        return listen();
      }
      default -> throw new IllegalArgumentException(words.toString());
    }
    return "ok";
  }

  private FileChannel file(String name) throws IOException {
    FileChannel file =
        files.containsKey(name)
            ? files.get(name)
            : FileChannel.open(data.resolve(name), CREATE, WRITE);
    files.put(name, file);
    return file;
  }

  private RocksDB database(String name) throws RocksDBException {
    RocksDB database =
        databases.containsKey(name)
            ? databases.get(name)
            : RocksDB.open(new Options().setCreateIfMissing(true), data.resolve(name).toString());
    databases.put(name, database);
    return database;
  }

  private static ByteBuffer bytes(String text) {
    return ByteBuffer.wrap(text.getBytes(UTF_8));
  }

  /** Starts a server that sends back what it gets, and says its port. */
  private static int listen() throws IOException {
    var server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    Thread.startVirtualThread(
        () -> {
          try (server) {
            while (true) {
              Socket socket = server.accept();
              Thread.startVirtualThread(() -> echo(socket));
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    return server.getLocalPort();
  }

  private static void echo(Socket socket) {
    try (socket) {
      socket.getInputStream().transferTo(socket.getOutputStream());
    } catch (IOException reset) {
      System.err.println("echo ended: " + reset.getMessage());
    }
  }
}
