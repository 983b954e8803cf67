package org.trackpicture.core.facts;

import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.PackedCodec;

/**
 * Keeps the last local position while a federate moves a track with a local alert, so that the
 * alert can cross without the federate's position. It is the detail of an operator's drop of no
 * kind, which ends nothing, so release 0.4.0 reads such facts alike.
 */
public final class DisplacedPositions {
  private DisplacedPositions() {}

  /** Returns {@code facts} with the latest local one of {@code candidates}, if they need one. */
  static TrackFacts keepPosition(TrackFacts facts, Stream<Position> candidates) {
    TrackFacts others = facts.selectEvents(event -> !isPosition(event));
    Position shown = facts.position();
    if (shown == null
        || !Scope.isFederateSource(shown.source())
        || new AlertOrder(facts)
            .expireEndedAlerts().events().stream()
                .noneMatch(
                    event ->
                        event.isAlert()
                            && !event.isExpired()
                            && !event.key().scope().isFederated())) {
      return others;
    }
    return Stream.concat(Stream.ofNullable(findPosition(facts)), candidates)
        .filter(position -> position.hasFix() && !Scope.isFederateSource(position.source()))
        .max(Position.TIME_ORDER)
        .map(position -> others.joinEvent(createEvent(position)))
        .orElse(others);
  }

  private static Event createEvent(Position position) {
    ByteWriter writer = new ByteWriter();
    PackedCodec.write(
        position
            .withSource("")
            .withObservation(position.observation(), position.quality().toStoredForm()),
        writer);
    return new Event(
        new Event.Key(Scope.ofSource(position.source()), Event.Type.OPERATOR_DROP, null, 0, 0),
        List.of(position.source()),
        new Event.Receipts(0, 0),
        0,
        false,
        new Event.Content("", Base64.getEncoder().encodeToString(writer.toByteArray()), 0));
  }

  public static @Nullable Position findPosition(TrackFacts facts) {
    return facts.events().stream()
        .filter(event -> isPosition(event) && !event.content().detail().isEmpty())
        .map(
            event ->
                PackedCodec.read(
                        new ByteReader(Base64.getDecoder().decode(event.content().detail())),
                        Position.class)
                    .withSource(event.sources().get(0)))
        .max(Position.TIME_ORDER)
        .orElse(null);
  }

  static boolean isPosition(Event event) {
    Event.Key key = event.key();
    return key.type() == Event.Type.OPERATOR_DROP
        && key.kind() == null
        && key.statedAtMillis() == 0
        && !key.scope().isFederated();
  }
}
