package dev.tern.server.http;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.directory.Topology;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The versions that the end of a task tells, as a JSON client has them. A token names its actors by
 * their digests, so its bearer learns no key.
 */
final class SeenTokens {
  static final String FIELD = "seen";

  /** Two such tokens fit a request's line. */
  private static final int MOST_ACTORS = 256;

  private SeenTokens() {}

  /** Null if the answer tells of none. */
  static @Nullable String of(Answer answer, Topology whenCalled) {
    Map<Long, Long> told = AnswerCodec.sharedVersionsOf(answer);
    if (told.isEmpty()) {
      return null;
    }
    Map<Long, Long> versions = new LinkedHashMap<>();
    told.entrySet().stream()
        .limit(MOST_ACTORS)
        .forEach(it -> versions.put(it.getKey(), it.getValue()));
    Output out = new Output().writeVarLong(whenCalled.era()).writeVarLong(whenCalled.rewinds());
    AnswerCodec.writeVersions(versions, out);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
  }

  /** The versions in some tokens, joined by commas. Those from before a restore are left out. */
  static Map<Long, Long> parse(String tokens, Topology now) {
    Map<Long, Long> versions = new LinkedHashMap<>();
    try {
      for (String token : tokens.split(",", -1)) {
        if (token.isBlank()) {
          continue;
        }
        Input in = new Input(Base64.getUrlDecoder().decode(token.strip()));
        int era = in.readVarInt();
        int rewinds = in.readVarInt();
        Map<Long, Long> told = AnswerCodec.readVersions(in);
        if (era == now.era() && rewinds == now.rewinds()) {
          told.forEach((actor, version) -> versions.merge(actor, version, Math::max));
        }
      }
    } catch (IllegalArgumentException | Malformed e) {
      throw BadRequest.malformed("\"seen\" is damaged; pass it exactly as a task's answer gave it");
    }
    return versions;
  }
}
