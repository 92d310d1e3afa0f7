package dev.tern.server;

import dev.tern.api.Interceptor;
import dev.tern.api.Services;
import dev.tern.api.Settings;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.JarsFirst;
import dev.tern.api.spi.codec.CompoundCodec;
import dev.tern.core.schema.Catalog;
import dev.tern.core.schema.ClientContract;
import dev.tern.core.schema.Schema;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.server.config.BadConfig;
import dev.tern.server.config.NodeConfig;
import dev.tern.server.guard.WeavingLoader;
import java.io.IOException;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.function.Function;

/** Finds the actor types and interceptors on the class path and in the configured jars. */
public final class AppScanner {
  private AppScanner() {}

  /** For a program that may use the actors on its class path itself, so those get no checks. */
  static Catalog load(NodeConfig config) {
    return loadWoven(config, List.of());
  }

  /** For a process that is only a node. */
  static Catalog loadAllWoven(NodeConfig config) {
    return loadWoven(config, WeavingLoader.applicationOnClassPath());
  }

  private static Catalog loadWoven(NodeConfig config, List<URL> onClassPath) {
    List<Path> apps = config.host().apps();
    List<URL> jars = apps.stream().map(AppScanner::url).toList();
    // Never closed: actors load classes from it for as long as the process runs.
    return load(
        apps,
        new WeavingLoader(jars, onClassPath, AppScanner.class.getClassLoader()),
        config.app());
  }

  /** As a node would load these jars, but leaving out whatever actors the class path has. */
  public static Catalog loadOnly(List<Path> apps) {
    ClassLoader loader = jarsFirst(apps);
    return load(apps, loader, Settings.NONE);
  }

  /** What these jars store. None of their services or interceptors is started. */
  public static Schema schemaOf(List<Path> apps) {
    return describe(apps, Schema::of);
  }

  static ClientContract contractOf(List<Path> apps) {
    return describe(apps, ClientContract::of);
  }

  private static <T> T describe(List<Path> apps, Function<List<ActorType<?>>, T> description) {
    try (URLClassLoader loader = jarsFirst(apps)) {
      return description.apply(types(apps, loader));
    } catch (ServiceConfigurationError | LinkageError | IOException e) {
      throw new BadConfig("cannot load the actors in " + apps + " (" + e + ")", e);
    }
  }

  /** Throws {@link BadConfig} if these jars lack a class that their actors need. */
  public static void requireComplete(List<Path> apps) {
    try (URLClassLoader loader = jarsFirst(apps)) {
      MissingClasses.requireNone(loader);
      types(apps, loader).forEach(AppScanner::requireThisRelease);
    } catch (ServiceConfigurationError | LinkageError | IOException e) {
      throw new BadConfig("cannot load the classes in " + apps + " (" + e + ")", e);
    }
  }

  /**
   * Makes the initial values of the fields that these jars add, as their first node would.
   *
   * @return the types that cannot be made here, perhaps since a service needs a node's files
   * @throws BadConfig if a value cannot be recorded
   */
  static List<String> tryAddedValues(List<Path> apps, SchemaHistory withBuild) {
    try (URLClassLoader loader = jarsFirst(apps)) {
      List<String> untried = new ArrayList<>();
      SchemaHistory history = withBuild;
      for (ActorType<?> type : types(apps, loader)) {
        try {
          if (history.addedFields().lackValuesOf(type)) {
            history = history.withValuesOf(List.of(type.with(Services.discoveredBy(loader))));
          }
        } catch (IllegalArgumentException | ServiceConfigurationError | LinkageError e) {
          boolean valueIsUnfit = e instanceof IllegalArgumentException && e.getCause() == null;
          if (valueIsUnfit || !takesServices(type)) {
            throw e;
          }
          untried.add(type.name());
        }
      }
      return untried;
    } catch (IllegalArgumentException | IOException e) {
      throw new BadConfig(String.valueOf(e.getMessage()), e);
    }
  }

  private static boolean takesServices(ActorType<?> type) {
    try {
      var _ = type.with(Services.NONE);
      return false;
    } catch (IllegalArgumentException _) {
      return true;
    }
  }

  private static List<ActorType<?>> types(List<Path> apps, ClassLoader loader) {
    List<ActorType<?>> types = new ArrayList<>();
    for (ActorType<?> type : ServiceLoader.load(ActorType.class, loader)) {
      types.add(type);
    }
    if (types.isEmpty() && !apps.isEmpty()) {
      throw new BadConfig(
          "there are no actors in " + apps + "; compile them with the tern-codegen processor");
    }
    return types;
  }

  /** Other code may load, and then part shared objects, or fail only as it reads a state. */
  private static void requireThisRelease(ActorType<?> type) {
    if (!(type.state().codec() instanceof CompoundCodec<?> it
        && it.revision() == CompoundCodec.REVISION)) {
      throw new BadConfig(
          type.name() + " was compiled against another release of Tern; compile it again");
    }
  }

  private static Catalog load(List<Path> apps, ClassLoader loader, Settings settings) {
    try {
      List<ActorType<?>> types = types(apps, loader);
      types.forEach(AppScanner::requireThisRelease);
      List<Interceptor> interceptors =
          ServiceLoader.load(Interceptor.class, loader).stream()
              .sorted(Comparator.comparing(it -> it.type().getName()))
              .map(ServiceLoader.Provider::get)
              .toList();
      return new Catalog(types, interceptors, Services.discoveredBy(loader, settings));
    } catch (ServiceConfigurationError | LinkageError | IllegalArgumentException e) {
      throw new BadConfig(
          "cannot load the actors ("
              + e
              + "); check host.apps, and that they were compiled against this release of Tern",
          e);
    }
  }

  private static URL url(Path app) {
    if (!Files.isReadable(app)) {
      throw new BadConfig("host.apps names " + app + ", which cannot be read; check the path");
    }
    try {
      return app.toUri().toURL();
    } catch (MalformedURLException e) {
      throw new BadConfig("host.apps names " + app + ", which is not a local file", e);
    }
  }

  /** The class path may hold another build of the same classes, as it does of the sample's. */
  private static URLClassLoader jarsFirst(List<Path> apps) {
    apps.forEach(AppScanner::url);
    return new JarsFirst(apps, AppScanner.class.getClassLoader());
  }
}
