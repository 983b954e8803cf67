package org.trackpicture.server.feed;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.core.wire.RecordCodec;
import org.trackpicture.server.collection.LruMap;
import org.trackpicture.server.report.CotAlertDetail;
import org.trackpicture.server.report.CotEvent;
import org.trackpicture.server.report.InvalidReportException;
import org.trackpicture.server.report.ReportFields;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.report.UtcTimes;

/** Decodes Cursor on Target events. An event's {@code uid} is its track id. */
final class CotDecoder extends FeedDecoder {
  static final String DELETE_TYPE = "t-x-d-d";
  static final String CANCELLATION_TYPE = "b-a-o-can";

  /** ATAK's pseudo contact for everyone on a server. */
  private static final String BROADCAST_CALLSIGN = "All Streaming";

  private static final String START_TAG = "<event";
  private static final Pattern NAME_PREFIX = Pattern.compile("[<\\s]([A-Za-z_][\\w.-]{0,31}):\\w");
  private static final int MAX_PREFIX_COUNT = 16;

  private static final String FLOW_TAG_PREFIX = "trackpicture-";

  private static final int MAX_TRACK_COUNT = 100_000;

  /** The kinds that a sender has raised, and the receipt of the last one. */
  private static final class RaisedAlerts {
    final Set<AlertKind> kinds = EnumSet.noneOf(AlertKind.class);
    long receivedAtMillis;

    /** The stated time of the cancellation that has followed them, or 0. */
    long cancelledAtMillis;
  }

  record SenderTrack(String source, String trackId) {}

  record StoredAlerts(
      SenderTrack key, List<AlertKind> kinds, long receivedAtMillis, long cancelledAtMillis) {}

  record StoredState(List<String> exerciseIds, List<StoredAlerts> alerts) {}

  private final String flowTagName;
  private final Set<String> exerciseIds = Collections.newSetFromMap(new LruMap<>(MAX_TRACK_COUNT));
  private final Map<SenderTrack, RaisedAlerts> raisedAlerts = new LruMap<>(MAX_TRACK_COUNT);

  CotDecoder(String clusterId) {
    flowTagName = getFlowTagName(clusterId);
  }

  static String getFlowTagName(String clusterId) {
    return FLOW_TAG_PREFIX + Long.toHexString(Hashes.hashText(clusterId));
  }

  @Override
  public Record copyState(long minTimeMillis) {
    // A device sends its alert only once, and that lasts for at least a day.
    long minMillis = minTimeMillis - TimeUnit.DAYS.toMillis(1);
    return new StoredState(
        PersistentDecoder.selectStored(exerciseIds, trackId -> true),
        PersistentDecoder.selectStored(
                raisedAlerts.entrySet(), entry -> entry.getValue().receivedAtMillis >= minMillis)
            .stream()
            .map(entry -> copyAlerts(entry.getKey(), entry.getValue()))
            .toList());
  }

  private static StoredAlerts copyAlerts(SenderTrack key, RaisedAlerts raised) {
    return new StoredAlerts(
        key, List.copyOf(raised.kinds), raised.receivedAtMillis, raised.cancelledAtMillis);
  }

  @Override
  public void restoreState(byte[] bytes) {
    StoredState state = RecordCodec.decode(bytes, StoredState.class);
    exerciseIds.addAll(state.exerciseIds());
    for (StoredAlerts stored : state.alerts()) {
      RaisedAlerts raised = new RaisedAlerts();
      raised.kinds.addAll(stored.kinds());
      raised.receivedAtMillis = stored.receivedAtMillis();
      raised.cancelledAtMillis = stored.cancelledAtMillis();
      raisedAlerts.put(stored.key(), raised);
    }
  }

  @Override
  public void decodeFrame(ByteBuf frame, String source, long receivedAtMillis, FeedSink sink) {
    sink.onEvent("received");
    try {
      String xml =
          TakProtobuf.isProtobuf(frame)
              ? TakProtobuf.convertToXml(frame)
              : frame.toString(StandardCharsets.UTF_8);
      if (xml == null) {
        sink.onEvent("ignored");
      } else {
        decodeMessage(xml, source, receivedAtMillis, sink);
      }
    } catch (InvalidReportException exception) {
      sink.onInvalid(String.valueOf(exception.getMessage()));
    }
  }

  /**
   * Text before an event is a declaration or an auth document. A frame can hold a cut-off event.
   */
  @Override
  void decodeOrThrow(String frame, String source, long receivedAtMillis, FeedSink sink) {
    MarkupScanner scanner = new MarkupScanner(START_TAG);
    int startIndex = findEventStart(scanner, frame);
    if (startIndex < 0) {
      throw new InvalidReportException("message", frame.strip(), "has no event element");
    }
    while (startIndex >= 0) {
      int nextIndex = findEventStart(scanner, frame);
      try {
        decodeEvent(
            parseEvent(frame.substring(startIndex, nextIndex < 0 ? frame.length() : nextIndex)),
            source,
            receivedAtMillis,
            sink);
      } catch (InvalidReportException exception) {
        sink.onInvalid(String.valueOf(exception.getMessage()));
      }
      startIndex = nextIndex;
    }
  }

  /** Returns -1 after the last event. A section without an end was cut off, and quotes nothing. */
  private static int findEventStart(MarkupScanner scanner, String frame) {
    while (true) {
      int index = scanner.findTag(frame);
      int endIndex = index + START_TAG.length();
      if (index < 0 && scanner.hasQuotedTag()) {
        scanner.abandonSection();
      } else if (index < 0
          || (endIndex < frame.length()
              && (frame.charAt(endIndex) <= ' ' || frame.charAt(endIndex) == '>'))) {
        return index;
      }
    }
  }

  private void decodeEvent(CotEvent event, String source, long receivedAtMillis, FeedSink sink) {
    String type = event.getAttribute(CotEvent.EVENT, "type").split(";", 2)[0];
    if (isAddressed(event)) {
      sink.onEvent("addressed");
    } else if (type.startsWith("a-")) {
      decodeObject(event, type, receivedAtMillis, sink);
    } else if (type.equals(CANCELLATION_TYPE) || AlertKind.fromCotType(type) != null) {
      decodeAlert(event, type, source, receivedAtMillis, sink);
    } else if (type.equals("t-x-c-t")) {
      sink.onPing();
    } else if (type.equals(DELETE_TYPE) && event.findAttribute(CotEvent.LINK, "uid") != null) {
      reportDelete(event, CotEvent.LINK, event.hasElement(CotEvent.FORCE_DELETE), sink);
    } else {
      sink.onEvent("ignored");
    }
  }

  /** Senders that ignore namespaces write prefixes without declaring them. */
  private static CotEvent parseEvent(String xml) {
    try {
      return new CotEvent(xml);
    } catch (InvalidReportException exception) {
      String declarations =
          NAME_PREFIX
              .matcher(xml)
              .results()
              .map(match -> match.group(1))
              .distinct()
              .limit(MAX_PREFIX_COUNT)
              .filter(prefix -> !prefix.startsWith("xml") && !xml.contains("xmlns:" + prefix + "="))
              .map(prefix -> " xmlns:" + prefix + "='urn:" + prefix + "'")
              .collect(Collectors.joining());
      if (declarations.isEmpty()) {
        throw exception;
      }
      return new CotEvent("<event" + declarations + xml.substring("<event".length()));
    }
  }

  /** A destination is a contact, a group or a mission. The picture goes to everyone. */
  private static boolean isAddressed(CotEvent event) {
    return !BROADCAST_CALLSIGN.equals(event.findAttribute(CotEvent.DESTINATION, "callsign"))
        && event.getAttributeNames(CotEvent.DESTINATION).stream()
            .anyMatch(name -> !event.getAttribute(CotEvent.DESTINATION, name).isBlank());
  }

  private void decodeObject(CotEvent event, String type, long receivedAtMillis, FeedSink sink) {
    // Only a local contact is sent with the tag. A person who moves its marker changes how.
    if (event.findAttribute(CotEvent.FLOW_TAGS, flowTagName) != null
        && "m-r".equals(event.findAttribute(CotEvent.EVENT, "how"))) {
      sink.onEvent("repeated");
      return;
    }
    CotReportParser parser = new CotReportParser(event, sink.getOptionalValues());
    if (parser.isDrop()) {
      reportDelete(event, CotEvent.EVENT, true, sink);
      return;
    }
    if (parser.isPlanned(receivedAtMillis)) {
      sink.onEvent("not_yet_valid");
      return;
    }
    SensorReport report = resolveExercise(parser.parseObject(type));
    String label = report.label();
    if (hasFix(report)) {
      sink.onReport(report, true);
    } else if (label != null
        && report.description().marking() == null
        && !Boolean.TRUE.equals(report.description().exercise())) {
      // A name cannot carry markings.
      sink.onDatedName(report.trackId(), label, report.observedAtMillis());
    } else {
      sink.onEvent("without_position");
    }
  }

  /** An alert is reported even without a fix, since it still names who needs help. */
  private void decodeAlert(
      CotEvent event, String type, String source, long receivedAtMillis, FeedSink sink) {
    if (type.equals(CANCELLATION_TYPE)
        || Boolean.parseBoolean(event.findAttribute(CotEvent.EMERGENCY, "cancel"))) {
      reportCancellation(event, type, source, sink);
      return;
    }
    // The echo of an alert has the time of the latest position, so it would be a new alert.
    if (event.findAttribute(CotEvent.FLOW_TAGS, flowTagName) != null) {
      sink.onEvent("repeated");
      return;
    }
    CotAlertDetail detail = event.readAlertDetail();
    SensorReport alert =
        new CotReportParser(event, sink.getOptionalValues()).parseAlert(type, detail.xml());
    RaisedAlerts raised =
        raisedAlerts.computeIfAbsent(
            createKey(source, alert.trackId(), sink), unused -> new RaisedAlerts());
    raised.kinds.add(AlertKind.fromCotType(type));
    raised.receivedAtMillis = receivedAtMillis;
    raised.cancelledAtMillis = 0;
    sink.onReport(resolveExercise(alert), true);
    if (!detail.isComplete()) {
      sink.onEvent("detail_truncated");
    }
  }

  /**
   * An unmarked event is real. It says so only if that can change its track, and for an alert
   * always, because an earlier exercise must never disguise an emergency.
   */
  private SensorReport resolveExercise(SensorReport report) {
    Boolean exercise = report.description().exercise();
    if (Boolean.TRUE.equals(exercise)) {
      exerciseIds.add(report.trackId());
    }
    return exercise == null && (report.isAlert() || exerciseIds.contains(report.trackId()))
        ? report.withDescription(report.description().withValue(Field.EXERCISE, false))
        : report;
  }

  /** ATAK ends an emergency and a geofence breach with one type, but no request for evacuation. */
  private void reportCancellation(CotEvent event, String type, String source, FeedSink sink) {
    if (isOwnControlEvent(event)) {
      sink.onEvent("repeated");
      return;
    }
    String uid = event.getAttribute(CotEvent.EVENT, "uid");
    long timeMillis = event.parseTime("time");
    // A device can also have such a uid itself, so the cancellation still applies to the whole uid.
    boolean isTooLong =
        uid.getBytes(StandardCharsets.UTF_8).length > ReportFields.MAX_TRACK_ID_BYTES;
    boolean isFurtherAlert =
        (isTooLong || !raisedAlerts.containsKey(createKey(source, uid, sink)))
            && cancelFurtherAlert(uid, timeMillis, sink);
    if (isFurtherAlert && isTooLong) {
      return;
    }
    String trackId = ReportFields.checkTrackId(uid);
    AlertKind namedKind = AlertKind.fromCotType(type);
    Set<AlertKind> kinds = findRaisedKinds(createKey(source, trackId, sink), timeMillis, sink);
    if (namedKind == null && kinds.size() > 1 && kinds.contains(AlertKind.EVACUATION)) {
      kinds.stream()
          .filter(kind -> kind != AlertKind.EVACUATION)
          .forEach(kind -> sink.onCancellation(trackId, kind, timeMillis, true));

    } else if (namedKind != null) {
      sink.onCancellation(trackId, namedKind, timeMillis, true);
    } else if (kinds.isEmpty() && !isFurtherAlert) {
      cancelShownAlert(trackId, timeMillis, sink);
    } else {
      sink.onOwnAlertsEnded(trackId, timeMillis);
    }
  }

  private static SenderTrack createKey(String source, String trackId, FeedSink sink) {
    return new SenderTrack(sink.getSenderName(trackId, source), trackId);
  }

  /**
   * A sender's first cancellation after its alert, and each repetition of that, concerns its own
   * alerts, even if they have ended in another way. This returns none if another alert was raised
   * since.
   */
  private Set<AlertKind> findRaisedKinds(SenderTrack key, long timeMillis, FeedSink sink) {
    Set<AlertKind> liveKinds = sink.findOwnAlertKinds(key.trackId());
    if (liveKinds.isEmpty() && !raisedAlerts.containsKey(key)) {
      return liveKinds;
    }
    RaisedAlerts raised = raisedAlerts.computeIfAbsent(key, unused -> new RaisedAlerts());
    long previousMillis = raised.cancelledAtMillis;
    raised.cancelledAtMillis = Math.max(previousMillis, timeMillis);
    if (previousMillis != 0
        && liveKinds.isEmpty()
        && sink.showsAlertBetween(key.trackId(), previousMillis, timeMillis)) {
      return liveKinds;
    }
    raised.kinds.addAll(liveKinds);
    return raised.kinds;
  }

  /**
   * The sender ends what it shows under the uid, which another sender can have raised. A picture
   * without an alert can be behind the sender's.
   */
  private static void cancelShownAlert(String trackId, long timeMillis, FeedSink sink) {
    AlertKind shownKind = sink.findShownAlertKind(trackId);
    if (shownKind != AlertKind.EVACUATION) {
      sink.onCancellation(
          trackId, Objects.requireNonNullElse(shownKind, AlertKind.EMERGENCY), timeMillis, true);
    }
    if (!CotTrackEvent.raisesWarning(shownKind)) {
      sink.onDelete(trackId, timeMillis, false);
    }
  }

  /** Returns whether {@link CotEncoder} gives {@code uid} to one of a track's further alerts. */
  private static boolean cancelFurtherAlert(String uid, long timeMillis, FeedSink sink) {
    for (AlertKind kind : EnumSet.complementOf(EnumSet.of(AlertKind.EMERGENCY))) {
      String suffix = CotEncoder.getAlertUidSuffix(kind);
      if (uid.length() > suffix.length() && uid.endsWith(suffix)) {
        String trackId = uid.substring(0, uid.length() - suffix.length());
        sink.onCancellation(ReportFields.checkTrackId(trackId), kind, timeMillis, true);
        return true;
      }
    }
    return false;
  }

  /**
   * An echoed update is harmless, because it is not later than the track. An echoed delete could
   * hit a track that has only left a filter, or that was created again.
   */
  private void reportDelete(CotEvent event, String uidPath, boolean drops, FeedSink sink) {
    if (isOwnControlEvent(event)) {
      sink.onEvent("repeated");
    } else {
      sink.onDelete(
          ReportFields.checkTrackId(event.getAttribute(uidPath, "uid")),
          event.parseTime("time"),
          drops);
    }
  }

  private boolean isOwnControlEvent(CotEvent event) {
    Set<String> tagNames = event.getAttributeNames(CotEvent.FLOW_TAGS);
    if (tagNames.stream().anyMatch(name -> name.startsWith(FLOW_TAG_PREFIX))) {
      return tagNames.contains(flowTagName);
    }
    String stale = event.findAttribute(CotEvent.EVENT, "stale");
    return stale != null
        && UtcTimes.parseMillis(stale)
            .equals(
                OptionalLong.of(
                    CotEncoder.computeControlStaleMillis(flowTagName, event.parseTime("time"))));
  }

  /** A device without a fix sends 0, 0 and states no error. */
  private static boolean hasFix(SensorReport report) {
    return report.latitudeDegrees() != 0
        || report.longitudeDegrees() != 0
        || !Double.isNaN(report.quality().accuracy().horizontalMetres());
  }
}
