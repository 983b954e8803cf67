package org.trackpicture.core.federation;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.facts.Amendments;
import org.trackpicture.core.facts.Drop;
import org.trackpicture.core.facts.Event;
import org.trackpicture.core.facts.ExportedEvents;
import org.trackpicture.core.facts.Position;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Markings;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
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

  /** The uid of an iTAK device, or of a TAK marker. Each 0 stands for a hexadecimal digit. */
  private static final String UUID_FORM = "00000000-0000-0000-0000-000000000000";

  /** The API's limit for an id or a value. */
  private static final int MAX_TEXT_BYTES = 128;

  private static final int MAX_DECISION_COUNT = 40;

  /** Later than any real time, and small enough for sums and units not to overflow. */
  private static final long MAX_TIME = 1L << 50;

  private ImportRules() {}

  /**
   * An id that is not global gets the name of its cluster, which it loses when it returns there.
   *
   * @param localIdsByHash the ids for which {@link #findExportedHash} has a result
   */
  static String convertId(
      String id,
      Federate federate,
      List<Federate> allFederates,
      Map<String, String> localIdsByHash) {
    String localPrefix = federate.localName() + ":";
    String hashed = hashId(id, federate);
    if (!isValid(id)) {
      return hashed;
    }
    if (id.startsWith(localPrefix) && !id.equals(localPrefix)) {
      String localId = id.substring(localPrefix.length());
      return localIdsByHash.getOrDefault(localId, localId);
    }
    boolean isGlobal =
        GLOBAL_PREFIXES.stream().anyMatch(id::startsWith)
            || federate.globalPrefixes().stream().anyMatch(id::startsWith)
            || isUuid(id)
            || allFederates.stream()
                .filter(third -> !third.name().equals(federate.name()))
                .anyMatch(third -> id.startsWith(third.name() + ":"));
    String prefixed = federate.name() + ":" + id;
    return isGlobal ? id : isValid(prefixed) ? prefixed : hashed;
  }

  static String hashId(String id, Federate federate) {
    return federate.name() + ":" + formatHash(id);
  }

  private static String formatHash(String id) {
    return Long.toHexString(Hashes.hashText(id));
  }

  /** Returns the hash that replaces {@code localId} at {@code federate} for its length, or null. */
  static @Nullable String findExportedHash(String localId, Federate federate) {
    // A character takes at most three bytes.
    return 3 * (federate.localName().length() + 1 + localId.length()) <= MAX_TEXT_BYTES
            || isValid(federate.localName() + ":" + localId)
        ? null
        : formatHash(localId);
  }

  /**
   * Moves all facts of {@code statement} into the scope of {@code source}, so that a federate can
   * state no others.
   *
   * @param detailFilter returns the well-formed part of an alert's CoT detail
   */
  static Statement convertStatement(
      Statement statement, String source, UnaryOperator<String> detailFilter) {
    for (Field field : Field.ALL) {
      if (statement.values().getValue(field) instanceof String text) {
        require(
            isValid(text, field == Field.MARKING ? Markings.MAX_JOINED_BYTES : MAX_TEXT_BYTES),
            field + " is too long or has a control character");
        require(
            field != Field.COT_TYPE || !Attributes.isAlertType(text),
            "a track has an alert's type");
      }
    }
    TrackFacts facts = statement.decisions();
    require(
        Math.max(facts.events().size(), facts.drops().size()) <= MAX_DECISION_COUNT,
        "a track has too many events or drops");
    Scope scope = Scope.ofSource(source);
    // In a federate's scope, only a drop by an operator is final.
    TrackFacts converted = TrackFacts.NONE;
    for (Drop drop : facts.drops()) {
      Origin origin = drop.isByOperator() ? convertOrigin(drop.origin(), source) : Origin.NONE;
      converted = converted.joinDrop(new Drop(scope, true, drop.droppedAtMillis(), origin));
    }
    List<Amendments> amendments = new ArrayList<>();
    for (Amendments stated :
        facts.amendments().subList(0, Math.min(1, facts.amendments().size()))) {
      Decisions decisions = stated.decisions();
      checkText(Objects.requireNonNullElse(decisions.label(), ""));
      Origin ofAffiliation = convertOrigin(decisions.affiliationOrigin(), source);
      Origin ofLabel = convertOrigin(decisions.labelOrigin(), source);
      amendments.add(new Amendments(scope, decisions.withOrigins(ofAffiliation, ofLabel)));
    }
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
      Event moved = event.moveEvent(unused -> scope, name -> source + "/" + name);
      converted =
          converted.joinEvent(
              convertStaleMark(moved).withDetail(detailFilter.apply(event.content().detail())));
    }
    return new Statement(
        statement.isSupported(),
        statement.isReported(),
        statement.isWithdrawn(),
        statement.values().removeUnknownValues(),
        // A gateway of release 0.4.0 does not mark them.
        ExportedEvents.orderReceipts(ExportedEvents.markEndedAlerts(converted))
            .withAmendments(List.copyOf(amendments)));
  }

  /**
   * Only {@link Statement#isWithdrawn} marks a position, so a stale mark keeps its other effect.
   */
  private static Event convertStaleMark(Event event) {
    Event.Key key = event.key();
    return key.type() != Event.Type.STALE_MARK
        ? event
        : new Event(
            new Event.Key(
                key.scope(),
                Event.Type.CANCELLATION,
                key.kind(),
                key.statedAtMillis(),
                key.contentHash()),
            event.sources(),
            event.receipts(),
            event.untilMillis(),
            event.isExpired(),
            event.content());
  }

  private static Origin convertOrigin(Origin origin, String source) {
    checkText(origin.operator());
    return origin.operator().isEmpty()
        ? origin
        : new Origin(source + "/" + origin.operator(), origin.decidedAtMillis());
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
            && (Double.isNaN(speed) || speed >= 0),
        "an observation is out of range");
    Quality quality = position.quality().toStoredForm().withCotDetail("");
    long timeMillis = from.toMillis(observation.time());
    double altitude = from.toMetres(observation.altitude());
    return new Position(
        to.roundObservation(timeMillis, latitude, longitude, altitude, speed, course),
        position.enteredAtMillis() == 0 ? quality : quality.withUnlimitedReach(),
        source,
        position.enteredAtMillis(),
        position.hasFix());
  }

  private static boolean isUuid(String id) {
    return id.length() == UUID_FORM.length()
        && IntStream.range(0, id.length())
            .allMatch(
                index ->
                    UUID_FORM.charAt(index)
                        == (Character.digit(id.charAt(index), 16) < 0 ? id.charAt(index) : '0'));
  }

  private static void checkText(String text) {
    require(isValid(text), "a text is too long or has a control character");
  }

  private static boolean isValid(String text) {
    return isValid(text, MAX_TEXT_BYTES);
  }

  private static boolean isValid(String text, int maxByteCount) {
    return text.chars()
            .noneMatch(character -> Character.isISOControl(character) || character >= 0xFFFE)
        && text.getBytes(StandardCharsets.UTF_8).length <= maxByteCount;
  }

  static void require(boolean condition, String problem) {
    if (!condition) {
      throw new MalformedDataException(problem);
    }
  }
}
