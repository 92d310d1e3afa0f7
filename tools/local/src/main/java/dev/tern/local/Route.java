package dev.tern.local;

/** One direction of the link between two regions. */
public record Route(String from, String to) {
  boolean touches(String region) {
    return from.equals(region) || to.equals(region);
  }
}
