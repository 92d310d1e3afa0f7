package dev.tern.client;

import static java.util.stream.Collectors.joining;

import com.nimbusds.jose.JWSObject;
import java.text.ParseException;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/** Whom a client's own token names. Whether it is genuine is for the nodes to say. */
record TokenSubject(String issuer, String sub) {
  private static final TokenSubject NONE = new TokenSubject("", "");
  private static final Pattern NUMERIC_SUB = Pattern.compile("\"sub\"\\s*:\\s*([-+.\\deE]+)");

  /** Both are empty if there is no token, or the nodes are going to refuse it. */
  static TokenSubject of(String token) {
    try {
      JWSObject signed = JWSObject.parse(token);
      Map<String, Object> claims = signed.getPayload().toJSONObject();
      if (claims == null) {
        return NONE;
      }
      Object sub = claims.get("sub");
      return new TokenSubject(
          Objects.toString(claims.get("iss"), ""),
          sub instanceof Double ? digitsOfSub(signed) : Objects.toString(sub, ""));
    } catch (ParseException e) {
      return NONE;
    }
  }

  /** The library rounds a number that is no {@code long}, so two players could read as one. */
  private static String digitsOfSub(JWSObject signed) {
    String claims = signed.getParsedParts()[1].decodeToString();
    return NUMERIC_SUB.matcher(claims).results().map(it -> it.group(1)).collect(joining(" "));
  }
}
