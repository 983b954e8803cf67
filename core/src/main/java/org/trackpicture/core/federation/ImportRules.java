package org.trackpicture.core.federation;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.facts.Amendments;
import org.trackpicture.core.facts.Event;
import org.trackpicture.core.facts.Position;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * Checks what a federate sends, and converts its ids and units. Invalid input throws a {@link
 * MalformedDataException}.
 */
final class ImportRules {
  /** Aircraft, vessels, and the uids of ATAK and WinTAK devices. */
  private static final List<String> GLOBAL_PREFIXES =
      List.of("icao:", "mmsi:", "ANDROID-", "S-1-5-21-");

  /** The uid of an iTAK device, or of a TAK marker. */
  private static final Pattern UUID =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private static final Pattern TEXT = Pattern.compile("[^\\p{Cc}\\p{Cs}\\uFFFE\\uFFFF]*");

  /** The API's limit for an id or a value. */
  private static final int MAX_TEXT_BYTES = 128;

  private static final int MAX_DECISION_COUNT = 40;

  /** Later than any real time, and small enough for sums and units not to overflow. */
  private static final long MAX_TIME = 1L << 50;

  private ImportRules() {}

  /**
   * An id that is not global gets the name of its cluster, which it loses when it returns there.
   */
  static String convertId(String id, Federate federate, List<Federate> allFederates) {
    checkText(id);
    String localPrefix = federate.localName() + ":";
    require(!id.isEmpty(), "an id is empty");
    if (id.startsWith(localPrefix) && !id.equals(localPrefix)) {
      return id.substring(localPrefix.length());
    }
    boolean isGlobal =
        GLOBAL_PREFIXES.stream().anyMatch(id::startsWith)
            || federate.globalPrefixes().stream().anyMatch(id::startsWith)
            || UUID.matcher(id).matches()
            || allFederates.stream()
                .anyMatch(
                    third ->
                        !third.name().equals(federate.name()) && id.startsWith(third.name() + ":"));
    String prefixed = federate.name() + ":" + id;
    return isGlobal
        ? id
        : isShort(prefixed)
            ? prefixed
            : federate.name() + ":" + Long.toHexString(Hashes.hashText(id));
  }

  /** {@code detailFilter} returns the well-formed part of an alert's CoT detail. */
  static Statement checkStatement(Statement statement, UnaryOperator<String> detailFilter) {
    for (Field field : Field.ALL) {
      if (statement.values().getValue(field) instanceof String text) {
        checkText(text);
        require(
            field != Field.COT_TYPE || !Attributes.isAlertType(text),
            "a track has an alert's type");
      }
    }
    TrackFacts facts = statement.decisions();
    require(
        Math.max(facts.events().size(), facts.drops().size()) <= MAX_DECISION_COUNT,
        "a track has too many events or drops");
    facts.drops().forEach(drop -> checkText(drop.origin().operator()));
    for (Amendments amendments : facts.amendments()) {
      Decisions decisions = amendments.decisions();
      checkText(Objects.requireNonNullElse(decisions.label(), ""));
      checkText(decisions.labelOrigin().operator());
      checkText(decisions.affiliationOrigin().operator());
    }
    List<Event> events = new ArrayList<>();
    for (Event event : facts.events()) {
      require(event.sources().size() <= MAX_DECISION_COUNT, "an event has too many sources");
      require(
          !event.isAlert()
              || AlertKind.fromCotType(event.content().cotType()) == event.key().kind(),
          "an alert's type is not of its kind");
      require(
          event.content().validitySeconds() * 1000L <= MAX_TIME && event.untilMillis() <= MAX_TIME,
          "an event has an invalid time");
      event.sources().forEach(ImportRules::checkText);
      checkText(event.content().cotType());
      events.add(event.withDetail(detailFilter.apply(event.content().detail())));
    }
    return new Statement(
        statement.isSupported(),
        statement.isReported(),
        statement.values().removeUnknownValues(),
        new TrackFacts(null, List.of(), facts.amendments(), facts.drops(), List.copyOf(events)));
  }

  static Position convertPosition(Position position, Precision from, Precision to, String source) {
    Observation observation = position.observation();
    double latitude = from.toDegrees(observation.latitude());
    double longitude = from.toDegrees(observation.longitude());
    double course = from.toCourseDegrees(observation.course());
    double speed = from.toMetresPerSecond(observation.speed());
    require(
        observation.time() >= 0
            && observation.time() <= MAX_TIME
            && Math.abs(latitude) <= 90
            && Math.abs(longitude) <= 180
            && (Double.isNaN(speed) || speed >= 0)
            && (Double.isNaN(course) || (course >= 0 && course < 360)),
        "an observation is out of range");
    Quality stated = position.quality();
    Quality quality =
        new Quality(
            stated.accuracy(),
            stated.validitySeconds(),
            stated.isPressureAltitude(),
            stated.isUndated(),
            "");
    return new Position(
        from == to
            ? observation
            : to.roundObservation(
                from.toMillis(observation.time()),
                latitude,
                longitude,
                from.toMetres(observation.altitude()),
                speed,
                course),
        position.enteredAtMillis() == 0 ? quality : quality.withUnlimitedReach(),
        source,
        position.enteredAtMillis(),
        position.hasFix());
  }

  private static void checkText(String text) {
    require(
        isShort(text) && TEXT.matcher(text).matches(),
        "a text is too long or has a control character");
  }

  private static boolean isShort(String text) {
    return text.getBytes(StandardCharsets.UTF_8).length <= MAX_TEXT_BYTES;
  }

  static void require(boolean condition, String problem) {
    if (!condition) {
      throw new MalformedDataException(problem);
    }
  }
}
