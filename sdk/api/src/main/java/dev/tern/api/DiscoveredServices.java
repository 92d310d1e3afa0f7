package dev.tern.api;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.concurrent.ConcurrentHashMap;

/** See {@link Services#discoveredBy}. */
final class DiscoveredServices implements Services {
  private final ClassLoader loader;
  private final Settings settings;
  private final Map<Class<?>, Object> made = new ConcurrentHashMap<>();

  DiscoveredServices(ClassLoader loader, Settings settings) {
    this.loader = loader;
    this.settings = settings;
    made.put(Settings.class, settings);
  }

  @Override
  public <S> S get(Class<S> type) {
    return type.cast(made.computeIfAbsent(type, this::make));
  }

  private <S> S make(Class<S> type) {
    List<ServiceLoader.Provider<S>> providers = ServiceLoader.load(type, loader).stream().toList();
    if (providers.size() > 1) {
      throw new IllegalArgumentException(
          "there are %d providers of %s; keep one".formatted(providers.size(), type.getName()));
    }
    try {
      Class<? extends S> chosen = providers.isEmpty() ? type : providers.getFirst().type();
      for (Constructor<?> it : chosen.getConstructors()) {
        if (List.of(it.getParameterTypes()).equals(List.of(Settings.class))) {
          return type.cast(it.newInstance(settings));
        }
      }
      return providers.isEmpty() ? type.getConstructor().newInstance() : providers.getFirst().get();
    } catch (InvocationTargetException e) {
      throw new IllegalArgumentException(
          "cannot make a " + type.getName() + ": " + e.getCause(), e);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(
          ("cannot make a %1$s; name its provider in META-INF/services/%1$s, or give it a public"
                  + " constructor that takes nothing, or Settings")
              .formatted(type.getName()),
          e);
    }
  }
}
