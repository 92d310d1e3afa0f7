package dev.tern.simulator.disk;

import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessMode;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.spi.FileSystemProvider;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What {@code Files} does with a {@link SimPath}. */
final class FileOperations extends FileSystemProvider {
  static final FileOperations INSTANCE = new FileOperations();

  /** A name in a folder that exists, whether or not anything has that name. */
  private record Place(Path path, SimDisk disk, Inode.Folder folder, String name) {
    static Place of(Path path) throws IOException {
      Path plain = path.toAbsolutePath().normalize();
      if (plain.getParent() == null) {
        throw new FileAlreadyExistsException("/");
      }
      if (!(find(plain.getParent()) instanceof Inode.Folder folder)) {
        throw new NoSuchFileException(path.toString());
      }
      return new Place(path, mountOf(path).disk(), folder, plain.getFileName().toString());
    }

    <T extends Inode> T create(T inode) throws IOException {
      if (folder.names.containsKey(name)) {
        throw new FileAlreadyExistsException(path.toString());
      }
      disk.beforeChange(true);
      disk.name(folder, name, inode);
      return inode;
    }
  }

  private FileOperations() {}

  private static Mount mountOf(Path path) {
    return ((SimPath) path).mount();
  }

  private static @Nullable Inode find(Path path) throws IOException {
    Inode inode = mountOf(path).disk().root;
    for (String name : ((SimPath) path).normalize().names()) {
      inode = inode instanceof Inode.Folder folder ? folder.names.get(name) : null;
    }
    return inode;
  }

  private static Inode existing(Path path) throws IOException {
    Inode inode = find(path);
    if (inode == null) {
      throw new NoSuchFileException(path.toString());
    }
    return inode;
  }

  @Override
  public FileChannel newFileChannel(
      Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
      throws IOException {
    boolean creates =
        options.contains(StandardOpenOption.CREATE_NEW)
            || (options.contains(StandardOpenOption.CREATE) && find(path) == null);
    Inode inode = creates ? Place.of(path).create(new Inode.File()) : existing(path);
    OpenFile file = new OpenFile(mountOf(path), inode);
    if (options.contains(StandardOpenOption.TRUNCATE_EXISTING)) {
      file.truncate(0);
    }
    return file.position(options.contains(StandardOpenOption.APPEND) ? inode.size() : 0);
  }

  @Override
  public SeekableByteChannel newByteChannel(
      Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
      throws IOException {
    return newFileChannel(path, options);
  }

  @Override
  public DirectoryStream<Path> newDirectoryStream(
      Path path, DirectoryStream.Filter<? super Path> filter) throws IOException {
    if (!(existing(path) instanceof Inode.Folder folder)) {
      throw new NotDirectoryException(path.toString());
    }
    mountOf(path).disk().beforeRead();
    List<Path> accepted = new ArrayList<>();
    for (String name : folder.names.keySet()) {
      Path child = path.resolve(new SimPath(mountOf(path), false, List.of(name)));
      if (filter.accept(child)) {
        accepted.add(child);
      }
    }
    return new DirectoryStream<>() {
      @Override
      public Iterator<Path> iterator() {
        return accepted.iterator();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void createDirectory(Path path, FileAttribute<?>... attributes) throws IOException {
    Place.of(path).create(new Inode.Folder());
  }

  @Override
  public void createLink(Path link, Path target) throws IOException {
    Place.of(link).create(existing(target));
  }

  @Override
  public void delete(Path path) throws IOException {
    requireNoChildren(path, existing(path));
    Place place = Place.of(path);
    place.disk().beforeChange(false);
    place.disk().name(place.folder(), place.name(), null);
  }

  @Override
  public void copy(Path source, Path target, CopyOption... options) throws IOException {
    if (List.of(options).contains(StandardCopyOption.REPLACE_EXISTING)) {
      deleteIfExists(target);
    }
    if (existing(source).isDirectory()) {
      createDirectory(target);
    } else {
      Files.write(target, Files.readAllBytes(source), StandardOpenOption.CREATE_NEW);
    }
  }

  @Override
  public void move(Path source, Path target, CopyOption... options) throws IOException {
    Inode moved = existing(source);
    Inode replaced = find(target);
    if (replaced == moved) {
      return;
    }
    if (replaced != null && options.length == 0) {
      throw new FileAlreadyExistsException(target.toString());
    }
    requireNoChildren(target, replaced);
    Place from = Place.of(source);
    Place to = Place.of(target);
    from.disk().beforeChange(false);
    from.disk().rename(from.folder(), from.name(), to.folder(), to.name());
  }

  private static void requireNoChildren(Path path, @Nullable Inode inode) throws IOException {
    if (inode instanceof Inode.Folder folder && !folder.names.isEmpty()) {
      throw new DirectoryNotEmptyException(path.toString());
    }
  }

  @Override
  public boolean isSameFile(Path one, Path other) throws IOException {
    return existing(one) == existing(other);
  }

  @Override
  public boolean isHidden(Path path) {
    return false;
  }

  @Override
  public FileStore getFileStore(Path path) throws IOException {
    return new DiskSpace(mountOf(path).disk());
  }

  @Override
  public void checkAccess(Path path, AccessMode... modes) throws IOException {
    var _ = existing(path);
  }

  @Override
  public boolean exists(Path path, LinkOption... options) {
    try {
      return find(path) != null;
    } catch (IOException e) {
      return false;
    }
  }

  @Override
  public <A extends BasicFileAttributes> @Nullable A readAttributesIfExists(
      Path path, Class<A> type, LinkOption... options) throws IOException {
    return type.cast(find(path));
  }

  @Override
  public <A extends BasicFileAttributes> A readAttributes(
      Path path, Class<A> type, LinkOption... options) throws IOException {
    return type.cast(existing(path));
  }

  @Override
  public Map<String, Object> readAttributes(Path path, String names, LinkOption... options) {
    throw Mount.notSimulated();
  }

  @Override
  public <V extends FileAttributeView> @Nullable V getFileAttributeView(
      Path path, Class<V> type, LinkOption... options) {
    return null;
  }

  @Override
  public void setAttribute(Path path, String name, Object value, LinkOption... options) {
    throw Mount.notSimulated();
  }

  @Override
  public String getScheme() {
    return "simulated";
  }

  @Override
  public FileSystem newFileSystem(URI uri, Map<String, ?> settings) {
    throw Mount.notSimulated();
  }

  @Override
  public FileSystem getFileSystem(URI uri) {
    throw Mount.notSimulated();
  }

  @Override
  public Path getPath(URI uri) {
    throw Mount.notSimulated();
  }
}
