package dev.tern.server.http;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Names;
import dev.tern.api.spi.codec.Shape;
import dev.tern.core.call.WatchCursor;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A watch's marks as a socket's client has them. A node shows only those fields of a value that its
 * build has, so a mark also says by which shape its value was shown.
 */
final class WatchMarks {
  private static final Map<ActorMethod, String> ENDINGS = new ConcurrentHashMap<>();

  private WatchMarks() {}

  static String token(WatchCursor mark, ActorMethod query) {
    return mark.token() + ending(query);
  }

  /**
   * Where to resume. A value that was shown by another shape is shown again.
   *
   * @throws dev.tern.api.spi.Malformed if the text is no mark
   */
  static WatchCursor parse(String token, ActorMethod query) {
    int dot = token.indexOf('.');
    WatchCursor mark = WatchCursor.parse(dot < 0 ? token : token.substring(0, dot));
    return token.endsWith(ending(query)) ? mark : mark.justBefore();
  }

  private static String ending(ActorMethod query) {
    return ENDINGS.computeIfAbsent(
        query,
        _ -> {
          StringBuilder text = new StringBuilder();
          spell(query.result(), new HashSet<>(), text);
          return "." + Integer.toUnsignedString(Names.hash(text.toString()), Character.MAX_RADIX);
        });
  }

  private static void spell(Shape shape, Set<String> spelled, StringBuilder text) {
    text.append(shape.describe()).append('(');
    if (shape.bare() instanceof Shape.EnumOf it) {
      text.append(it.constants());
    } else if (shape.bare() instanceof Shape.Struct it
        && spelled.add(
            it.name()
                + it.fields().get().stream()
                    .map(field -> field.name() + field.shape().describe())
                    .toList())) {
      for (Field field : it.fields().get()) {
        spell(field.shape(), spelled, text.append(field.name()).append(' '));
      }
    }
    shape.arguments().forEach(it -> spell(it, spelled, text));
    text.append(')');
  }
}
