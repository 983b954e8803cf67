package org.trackpicture.server.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each input takes well below a second in linear time, and minutes in quadratic time. */
class ParsingTimeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  @ParameterizedTest
  @ValueSource(strings = {"a,%s,54,18,0", "a,1800000000,%s,18,0", "a,1800000000,54,18,%s"})
  void longDigitStringIsRefusedQuickly(String row) {
    String table =
        "track_id,time,lat,lon,alt_m\n"
            + (row.formatted("1".repeat(16_000) + "x") + "\n").repeat(300);
    assertThat(assertTimeoutPreemptively(TIMEOUT, () -> ReadResult.readCsv(table)).reports())
        .hasSize(300)
        .hasOnlyElementsOfType(ParsedReport.Invalid.class);
  }

  @Test
  void longKeyIsNotResolvedAgainForEachArray() {
    String json =
        "{\"lat"
            + "_".repeat(40_000)
            + "\":54,\"id\":\"a\",\"time\":1800000000,\"lon\":18"
            + ",\"ac\":[]".repeat(1_000_000)
            + "}";
    assertThat(
            assertTimeoutPreemptively(TIMEOUT, () -> ReadResult.readJson(json))
                .getOnlyReport()
                .latitudeDegrees())
        .isEqualTo(54);
  }

  @Test
  void longElementNameIsNotCopiedForEachChild() {
    String xml =
        "<event uid='a'><%1$s>%2$s</%1$s></event>"
            .formatted("n".repeat(16_000), "<c/>".repeat(8_000));
    assertTimeoutPreemptively(
        TIMEOUT,
        () -> {
          for (int count = 0; count < 500; count++) {
            assertThat(new CotEvent(xml).getAttribute(CotEvent.EVENT, "uid")).isEqualTo("a");
          }
        });
  }
}
