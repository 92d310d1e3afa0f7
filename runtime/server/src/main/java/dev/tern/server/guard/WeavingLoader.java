package dev.tern.server.guard;

import dev.tern.api.Interceptor;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.weave.TaskCodeWeaver;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.net.JarURLConnection;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Enumeration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads the application's classes, with the checks woven in by which a run is stopped. */
public final class WeavingLoader extends URLClassLoader {
  private static final Logger LOG = LoggerFactory.getLogger(WeavingLoader.class);
  private static final String SERVICES = "META-INF/services/";

  static {
    registerAsParallelCapable();
  }

  /** The entries of the class path that this loader defines again, ahead of its parent. */
  private final URLClassLoader takenOver;

  private final ClassHierarchyResolver hierarchy =
      ClassHierarchyResolver.ofResourceParsing(this).cached(ConcurrentHashMap::new);
  private final KnownCalls calls = new KnownCalls(this::definedHere);

  /**
   * A loader of these jars.
   *
   * @param takenOver entries of the class path, whose classes the program must not use itself
   */
  public WeavingLoader(List<URL> jars, List<URL> takenOver, ClassLoader parent) {
    super(jars.toArray(URL[]::new), parent);
    this.takenOver = new URLClassLoader(takenOver.toArray(URL[]::new), null);
  }

  /**
   * The entries of the class path that have actors or interceptors, or provide a service that one
   * of those declares. It is empty if one of them has Tern inside it too.
   */
  public static List<URL> applicationOnClassPath() {
    List<Path> entries =
        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(Path::of)
            .toList();
    try {
      List<URL> found = new ArrayList<>();
      List<List<String>> services = new ArrayList<>();
      for (Path entry : entries) {
        List<String> provided = servicesOf(entry);
        services.add(provided);
        if (provided.contains(ActorType.class.getName())
            || provided.contains(Interceptor.class.getName())) {
          found.add(entry.toUri().toURL());
        }
      }
      try (var actors = new URLClassLoader(found.toArray(URL[]::new), null)) {
        if (actors.findResource(fileOf(ActorType.class.getName())) != null) {
          return List.of();
        }
        for (int i = 0; i < entries.size(); i++) {
          if (services.get(i).stream().anyMatch(it -> actors.findResource(fileOf(it)) != null)) {
            found.add(entries.get(i).toUri().toURL());
          }
        }
      }
      return found;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the class path", e);
    }
  }

  /** Whether the application's code has called, however indirectly. */
  static boolean isOnStack() {
    return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
        .walk(
            frames ->
                frames.anyMatch(
                    it -> it.getDeclaringClass().getClassLoader() instanceof WeavingLoader));
  }

  /** Whether a frame is a class loader's. The application may have methods of the same name. */
  static boolean loadsClass(StackTraceElement frame) {
    return frame.getMethodName().equals("loadClass")
        && ("java.base".equals(frame.getModuleName())
            || frame.getClassName().equals(WeavingLoader.class.getName()));
  }

  private static List<String> servicesOf(Path entry) throws IOException {
    if (Files.isRegularFile(entry)) {
      try (JarFile jar = new JarFile(entry.toFile(), false)) {
        return jar.stream()
            .filter(it -> it.getName().startsWith(SERVICES))
            .map(it -> it.getName().substring(SERVICES.length()))
            .toList();
      }
    }
    if (!Files.isDirectory(entry.resolve(SERVICES))) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(entry.resolve(SERVICES))) {
      return files.map(it -> it.getFileName().toString()).toList();
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!(own(fileOf(name)) instanceof URL file)) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      return findLoadedClass(name) instanceof Class<?> loaded ? loaded : define(name, file);
    }
  }

  @Override
  public @Nullable URL getResource(String path) {
    return own(path) instanceof URL file ? file : super.getResource(path);
  }

  /**
   * The first is what {@link #getResource} gives. The node's providers do not fit a service of
   * which the jars have their own version.
   */
  @Override
  public Enumeration<URL> getResources(String path) throws IOException {
    boolean ownService =
        path.startsWith(SERVICES) && ownInJars(fileOf(path.substring(SERVICES.length()))) != null;
    if (ownService) {
      return findResources(path);
    }
    if (own(path) == null) {
      return super.getResources(path);
    }
    Map<String, URL> files = new LinkedHashMap<>();
    for (var some :
        List.of(takenOver.findResources(path), findResources(path), super.getResources(path))) {
      some.asIterator().forEachRemaining(it -> files.putIfAbsent(it.toString(), it));
    }
    return Collections.enumeration(files.values());
  }

  /** Null unless the application has a class or resource that comes before the node's. */
  private @Nullable URL own(String path) {
    return takenOver.findResource(path) instanceof URL file ? file : ownInJars(path);
  }

  private @Nullable URL ownInJars(String path) {
    return findResource(path) instanceof URL file && !isShared(path) ? file : null;
  }

  /**
   * Whether the node's own file comes before one in the jars: the JDK's, Tern's, and those of the
   * log. Of any other library the application gets its own version.
   */
  private static boolean isShared(String path) {
    return path.startsWith("dev/tern/")
        || path.startsWith("org/slf4j/")
        || ClassLoader.getPlatformClassLoader().getResource(path) != null;
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    return define(name, findResource(fileOf(name)));
  }

  private Class<?> define(String name, @Nullable URL file) throws ClassNotFoundException {
    if (file == null) {
      throw new ClassNotFoundException(name);
    }
    try {
      URLConnection connection = file.openConnection();
      byte[] bytes;
      try (InputStream in = connection.getInputStream()) {
        bytes = woven(name, in.readAllBytes());
      }
      URL source = connection instanceof JarURLConnection jar ? jar.getJarFileURL() : file;
      return defineClass(name, bytes, 0, bytes.length, new CodeSource(source, (CodeSigner[]) null));
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  boolean marksEveryWrite() {
    return calls.isComplete();
  }

  private Optional<ClassModel> definedHere(String internalName) {
    String path = internalName + ".class";
    URL file =
        own(path) instanceof URL it
            ? it
            : getParent().getResource(path) == null ? findResource(path) : null;
    if (file == null) {
      return Optional.empty();
    }
    try (InputStream in = file.openStream()) {
      return Optional.of(ClassFile.of().parse(in.readAllBytes()));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private byte[] woven(String name, byte[] original) {
    try {
      return CheckWeaver.weave(withTaskHooks(name, original), hierarchy, calls);
    } catch (IllegalArgumentException e) {
      LOG.info("{} gets no checks, so it can only be stopped by force: {}", name, e.getMessage());
      return original;
    }
  }

  /** A library has met no compiler of Tern's, and an older jar not this one. */
  private static byte[] withTaskHooks(String name, byte[] original) {
    try {
      return TaskCodeWeaver.weave(original);
    } catch (RuntimeException e) {
      LOG.info("A task cannot see the futures and the work of {}: {}", name, e.getMessage());
      return original;
    }
  }

  private static String fileOf(String className) {
    return className.replace('.', '/') + ".class";
  }
}
