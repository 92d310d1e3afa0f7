package dev.tern.core.cluster;

/** How a host's build stands to the last one in the topology that the host knows. */
enum BuildAge {
  /** The host may not serve, so its build does not matter. */
  UNADMITTED,
  OLDER,
  LAST;

  static final BuildAge[] ALL = values();
}
