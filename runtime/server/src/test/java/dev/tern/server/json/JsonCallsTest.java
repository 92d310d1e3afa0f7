package dev.tern.server.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.Names;
import java.io.IOException;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonCallsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          number   | -2147483648
          big      | 9223372036854775807
          text     | "naïve \\" 🏮"
          bytes    | "AAH/"
          longs    | [1,-2,4294967296]
          maybe    | "here"
          maybe    | null
          decimal  | "19.90"
          decimal  | "1E+3"
          decimal  | "0.00000001"
          huge     | "-123456789012345678901234567890"
          real     | -0.0
          grid     | [["a"],[]]
          bits     | "BQ=="
          suits    | {"CUPS":["CUPS","COINS"]}
          loot     | {"$type":"Sack","all":[{"$type":"Gem","cut":"1.5","name":null},{"$type":"Coin","value":"PENNY"}]}
          calendar | {"a":"2027-01-31","b":"18:00:00","c":"2027-01-31T18:00:00.5","d":"18:00:00+01:00","e":"2027-01-31T18:00:00-03:30","f":"2027-10-31T02:30:00+01:00[Europe/Paris]","g":"Asia/Tokyo","h":"+05:45","i":"P1Y-2M","j":"2027","k":"2027-01","l":"--02-29"}
          calendar | {"a":"2027-01-31","b":"18:00:00","c":"2027-01-31T18:00:00.5","d":"18:00:00+01:00","e":"2027-01-31T18:00:00-03:30","f":"2027-10-31T02:30:00+01:00[Europe/Paris]","g":"Asia/Tokyo","h":"+05:45","i":"P1Y-2M","j":"2027","k":"+10000-01","l":"--02-29"}
          gaps     | ["a",null]
          numbered | {"7":["COINS","CUPS"],"-1":[]}
          paired   | [[[1,2],"a"]]
          card     | {"rank":1,"note":null,"suit":"CUPS","under":[{"rank":2,"note":"b","suit":"COINS","under":[]}]}
          small    | {"b":-128,"c":"é","d":0.1,"f":1.5,"s":-300,"z":true}
          moment   | {"at":"2027-01-31T18:00:00.500Z","id":"00000000-0000-0001-0000-000000000002","lasting":"PT1M30S"}
          """)
  void aValueComesBackAsItWasSent(String method, String value) throws IOException {
    assertThat(call(method, "[" + value + "]")).isEqualTo(value);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          nothing | ''                                     | null
          nothing | []                                     | null
          enter   | ["a"]                                  | "a-0"
          enter   | ["a", "b", null]                       | "ab0"
          enter   | ["a", null, 3]                         | "a-3"
          repeat  | ["ab", 2]                              | "abab"
          number  | [12.0]                                 | 12
          number  | [-0.0]                                 | 0
          huge    | [-0.0]                                 | "0"
          number  | [1e3]                                  | 1000
          big     | [9007199254740993.0]                   | 9007199254740993
          decimal | [0.10000000000000000000010]            | "0.10000000000000000000010"
          huge    | [1e20]                                 | "100000000000000000000"
          instant | ["2024-03-05 10:15:30Z"]               | "2024-03-05T10:15:30Z"
          instant | ["2024-03-05T11:45:30+0130"]           | "2024-03-05T10:15:30Z"
          instant | ["2024-03-05 05:15:30,25 -05"]         | "2024-03-05T10:15:30.250Z"
          instant | ["2024-03-05 10:15 UTC"]               | "2024-03-05T10:15:00Z"
          loot    | [{"cut":2,"$type":"Gem"}]              | {"$type":"Gem","cut":"2","name":null}
          first   | [[258]]                                | 258
          card    | [{"under":[],"suit":"CUPS","rank":1}]  | {"rank":1,"note":null,"suit":"CUPS","under":[]}
          """)
  void aCallGivesItsResult(String method, String body, String result) throws IOException {
    assertThat(call(method, body)).isEqualTo(result);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          repeat   | ["ab"]                 | repeat takes the JSON array [String word, int times], but got an array of 1
          repeat   | ''                     | but got an array of 0
          number   | {"value":1}            | but got an object
          nothing  | null                   | but got null
          number   | [1] [2]                | goes on after its JSON array
          number   | [1]x                   | not valid JSON
          number   | [1                     | not valid JSON
          number   | ["1"]                  | the argument value must be a whole number from -2147483648 to 2147483647, not "1"
          number   | [2147483648]           | not 2147483648
          number   | [1.5]                  | must be a whole number
          big      | [9223372036854775808]  | must be a whole number
          big      | [1e999999999]          | must be a whole number
          big      | [1e-999999999]         | must be a whole number
          big      | [1e99999999999]        | not valid JSON
          decimal  | [1e999999999]          | at most 10000 digits
          huge     | ["1e999999999"]        | at most 10000 digits
          huge     | [1.5]                  | a whole number
          instant  | ["2024-03-05 10:15:30"] | must be a time such as
          loot     | [{"cut":"1"}]          | needs a "$type" that is one of [Gem, Sack, Coin]
          loot     | [{"$type":"Coin"}]     | must have just "$type" and "value"
          big      | [null]                 | not null
          text     | [1]                    | must be a string, not 1
          text     | [null]                 | must be a string, not null
          text     | ["\\ud800"]            | unpaired surrogate
          bytes    | ["*"]                  | base64
          longs    | [[1,true]]             | value[1] must be a whole number
          numbered | [{"07":[]}]            | value.(a key) must be a whole number
          numbered | [{"1":[],"1":[]}]      | Duplicate field
          dated    | [{"2027-01-31T18:00:00Z":1,"2027-01-31T19:00:00+01:00":2}] | has one key twice
          numbered | [{"1":["cups"]}]       | value.1[0] must be one of [CUPS, COINS]
          paired   | [[[[1]]]]              | value[0] must be a [key, value] pair
          card     | [{"rank":1}]           | value lacks its field Suit suit
          card     | [{"@class":"x"}]       | has no field @class; its fields are [rank, suit, note, under]
          small    | [{"b":128}]            | value.b must be a whole number from -128 to 127
          small    | [{"b":1,"c":"c","d":1e999}] | value.d must be a finite double
          moment   | [{"at":"noon"}]        | value.at must be a time
          """)
  void aWrongBodyIsToldWhatToMend(String method, String body, String advice) {
    assertThatThrownBy(() -> JsonCalls.arguments(method(method), body.getBytes(UTF_8)))
        .isInstanceOf(Malformed.class)
        .hasMessageContaining(advice);
  }

  @Test
  void aSortedMapIsNotGivenOnePriceInTwoSpellings() {
    assertThatThrownBy(() -> call("priced", "[{\"1.5\":10,\"1.50\":20}]"))
        .hasMessageContaining("one decimal key twice");
  }

  @Test
  void aFieldThatMayBeNullMayBeLeftOut() throws IOException {
    assertThat(call("card", "[{\"rank\":2,\"suit\":\"CUPS\",\"under\":[]}]"))
        .isEqualTo("{\"rank\":2,\"note\":null,\"suit\":\"CUPS\",\"under\":[]}");
  }

  @Test
  void whatIsLeftOutOfAClassHasItsInitialValue() throws IOException {
    assertThat(call("banner", "[{}]")).isEqualTo("{\"motto\":\"onward\",\"crest\":null}");
    assertThat(call("banner", "[{\"motto\":null}]")).isEqualTo("{\"motto\":null,\"crest\":null}");
  }

  @Test
  void aNumberThatIsNotFiniteIsAStringThatNoRealStringLooksLike() throws IOException {
    assertThat(call("quotients", "[1, 0]"))
        .isEqualTo("[\"\\u0049nfinity\",\"\\u002DInfinity\",\"\\u004EaN\"]");
    assertThat(call("text", "[\"\\u004EaN\"]")).isEqualTo("\"NaN\"");
  }

  @Test
  void aKeyThatIsNullIsNotShownAsTheWord() throws IOException {
    assertThat(call("tally", "[\"null\", \"null\"]")).isEqualTo("{\"null\":2}");
    assertThatThrownBy(() -> call("tally", "[\"null\", null]"))
        .isInstanceOf(Malformed.class)
        .hasMessageContaining("@Nullable");
  }

  @Test
  void endlessNestingIsMalformed() {
    assertThatThrownBy(() -> call("gaps", "[".repeat(100_000))).isInstanceOf(Malformed.class);
  }

  private static String call(String name, String body) throws IOException {
    ActorMethod method = method(name);
    Input arguments = new Input(JsonCalls.arguments(method, body.getBytes(UTF_8)));
    Output result = new Output();
    EchoType.INSTANCE.invoke(new Echo(), method.id(), arguments, null, result);
    StringWriter text = new StringWriter();
    try (JsonGenerator json = new JsonFactory().createGenerator(text)) {
      JsonCalls.writeResult(method, result.toBytes(), json);
    }
    return text.toString();
  }

  private static ActorMethod method(String name) {
    return EchoType.INSTANCE.method(Names.hash(name));
  }
}
