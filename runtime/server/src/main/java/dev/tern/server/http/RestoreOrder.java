package dev.tern.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.api.Rejected;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Request;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.KeptState;
import dev.tern.core.state.Delta;
import dev.tern.core.state.StateRestore;
import dev.tern.core.state.StateRestore.RefusedTrades;
import dev.tern.server.json.StateJson;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** An operator's request to give one actor an earlier state. */
record RestoreOrder(
    ActorType<?> type,
    byte[] body,
    boolean delta,
    long ifVersion,
    RefusedTrades refused,
    StateJson json) {
  /**
   * @param lines the actor before and after, or none if it is no longer at the version
   */
  record PlannedRestore(Request request, List<String> lines) {
    /** With no outcome, that of a dry run. */
    Response response(Answer.@Nullable Confirmed outcome) {
      if (outcome == null && lines.isEmpty()) {
        throw new Rejected("the actor is not at version " + request.ifVersion());
      }
      return Response.json(
          200,
          out -> {
            out.writeStringField("status", outcome == null ? "dry_run" : "confirmed");
            out.writeNumberField(
                "version", outcome == null ? request.ifVersion() : outcome.version());
            for (int i = 0; i < lines.size(); i++) {
              out.writeFieldName(i == 0 ? "before" : "after");
              out.writeRawValue(lines.get(i));
            }
          });
    }
  }

  PlannedRestore plan(KeptState now) {
    ActorRow present = now.row();
    ActorRow earlier = KeptState.of(body).rowBeside(now);
    boolean current = present.version() == ifVersion;
    if (delta && current) {
      byte[] state = Delta.apply(present.state(), new Input(earlier.state()));
      earlier =
          new ActorRow(
              earlier.actor(),
              earlier.presence(),
              earlier.version(),
              state,
              earlier.era(),
              earlier.leases());
    }
    Request request =
        new StateRestore(type)
            .request(present, earlier, ifVersion, refused)
            // A repeat cannot apply its delta again, so the body names the call.
            .withIdempotencyKey("(restore) " + ifVersion + " " + UUID.nameUUIDFromBytes(body));
    List<ActorRow> shown = current ? List.of(present, earlier) : List.of();
    return new PlannedRestore(request, new String(json.lines(shown), UTF_8).lines().toList());
  }
}
