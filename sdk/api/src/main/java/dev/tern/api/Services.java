package dev.tern.api;

/**
 * Where the parameters of actors' constructors come from, and what {@link TaskContext#service}
 * asks. A container adapts as it is: {@code injector::getInstance}.
 */
public interface Services {
  /** Has no service at all. */
  Services NONE =
      new Services() {
        @Override
        public <S> S get(Class<S> type) {
          throw new IllegalArgumentException(
              "there is no " + type.getName() + "; give the node Services that provide it");
        }
      };

  /**
   * What a node uses unless it is given others. Each service is made once: by the provider that is
   * registered for {@link java.util.ServiceLoader}, or else by its own public constructor.
   */
  static Services discoveredBy(ClassLoader loader) {
    return discoveredBy(loader, Settings.NONE);
  }

  /** The same. A class that has a public constructor which takes the settings is made by that. */
  static Services discoveredBy(ClassLoader loader, Settings settings) {
    return new DiscoveredServices(loader, settings);
  }

  /**
   * The one instance that all of a node's threads share.
   *
   * @throws IllegalArgumentException if there is none
   */
  <S> S get(Class<S> type);

  /** These services, with one added or replaced. */
  default <T> Services with(Class<T> added, T instance) {
    Services others = this;
    return new Services() {
      @Override
      public <S> S get(Class<S> type) {
        return type == added ? type.cast(instance) : others.get(type);
      }
    };
  }
}
