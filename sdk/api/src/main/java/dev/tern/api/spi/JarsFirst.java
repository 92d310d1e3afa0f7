package dev.tern.api.spi;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Enumeration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Loads one build of a game, though the class path may hold another of the same classes. */
public final class JarsFirst extends URLClassLoader {
  public JarsFirst(List<Path> jars, ClassLoader parent) {
    super(jars.stream().map(JarsFirst::urlOf).toArray(URL[]::new), parent);
  }

  private static URL urlOf(Path jar) {
    try {
      return jar.toUri().toURL();
    } catch (MalformedURLException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public @Nullable URL getResource(String name) {
    return findResource(name) instanceof URL own ? own : super.getResource(name);
  }

  @Override
  public Enumeration<URL> getResources(String name) throws IOException {
    return findResources(name);
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (name.startsWith("dev.tern.api.")
        || findResource(name.replace('.', '/') + ".class") == null) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      return findLoadedClass(name) instanceof Class<?> loaded ? loaded : findClass(name);
    }
  }
}
