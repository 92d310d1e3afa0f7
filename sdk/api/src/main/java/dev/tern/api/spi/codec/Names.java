package dev.tern.api.spi.codec;

/** The hash that stands for the name of a type, method or field. It is stored, so it is fixed. */
public final class Names {
  private Names() {}

  /** FNV-1a over the characters, cut to 31 bits. */
  public static int hash(String name) {
    int hash = 0x811C9DC5;
    for (int i = 0; i < name.length(); i++) {
      hash = (hash ^ name.charAt(i)) * 0x01000193;
    }
    return hash & Integer.MAX_VALUE;
  }
}
