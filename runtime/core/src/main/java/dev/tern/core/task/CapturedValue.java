package dev.tern.core.task;

import java.util.Map;

/** What a {@link WorkMark} holds of one value that its work captured. */
sealed interface CapturedValue {
  /** How it was read from outside the task, or 0. Such a value may change between runs. */
  int source();

  int key();

  boolean tellsPiecesApart();

  default boolean matches(CapturedValue other) {
    if (source() != 0 && source() == other.source()) {
      return true;
    }
    return switch (this) {
      case Data it -> other instanceof Data that && it.agreesWith(that);
      case Code it -> other instanceof Code that && it.mark.matches(that.mark);
    };
  }

  /**
   * A value that could be a result or an argument. A build may add or drop fields, so each field
   * has a hash of its own.
   *
   * @param making hashes the code that made it, if it is steady. It may then change while that
   *     stays
   * @param rest hashes all of it but its fields, and is 0 if it is a service or cannot be read
   * @param paths hashes which fields it has, and is 0 if it has none
   * @param all hashes their values
   * @param fields the same for some of them, by the hash of each one's path
   */
  record Data(int source, int making, int rest, int paths, int all, Map<Integer, Integer> fields)
      implements CapturedValue {
    static final Data UNREADABLE = new Data(0, 0, 0, 0, 0, Map.of());

    Data from(int otherSource, int otherMaking) {
      return new Data(otherSource, otherMaking, rest, paths, all, fields);
    }

    @Override
    public int key() {
      return source != 0 ? source : making != 0 ? making : rest + all;
    }

    @Override
    public boolean tellsPiecesApart() {
      return source == 0 && rest != 0;
    }

    private boolean agreesWith(Data other) {
      if (making != 0 && making == other.making) {
        return true;
      }
      if (rest != other.rest || paths == other.paths) {
        return rest == other.rest && all == other.all;
      }
      return listsFields()
          && other.listsFields()
          && fields.entrySet().stream()
              .allMatch(
                  it ->
                      it.getValue().equals(other.fields.getOrDefault(it.getKey(), it.getValue())));
    }

    private boolean listsFields() {
      return paths == 0 || !fields.isEmpty();
    }
  }

  /** A lambda that the work calls, as when a helper wraps it. */
  record Code(int source, WorkMark mark) implements CapturedValue {
    @Override
    public int key() {
      return source != 0 ? source : mark.key();
    }

    @Override
    public boolean tellsPiecesApart() {
      return source == 0;
    }
  }
}
