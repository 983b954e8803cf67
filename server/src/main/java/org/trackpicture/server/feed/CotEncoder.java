package org.trackpicture.server.feed;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Markings;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.server.fanout.EncodingContext;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.fanout.Step;
import org.trackpicture.server.fanout.StreamEncoder;
import org.trackpicture.server.metrics.AlarmMonitor;
import org.trackpicture.server.report.CotXml;
import org.trackpicture.server.report.ReportFields;

/**
 * Chooses the CoT events for each step of a track. An event has one type, so the track's own uid
 * shows its most severe alert, and each further alert gets a uid of its own. It keeps no state, so
 * all TAK clients share each update's bytes.
 */
final class CotEncoder implements StreamEncoder {
  private static final long CONTROL_VALIDITY_MILLIS = 20_000;
  private static final long STALE_VALIDITY_MILLIS = 1_000;
  private static final long MAX_CURRENT_LAG_MILLIS = 15_000;
  private static final String UNCONFIRMED_NOTE =
      "Unconfirmed: a later state can have been lost in a recovery.";
  private static final String CONTROL_POINT =
      "<point lat=\"0.0\" lon=\"0.0\" hae=\"0.0\" ce=\"9999999.0\" le=\"9999999.0\"/>";

  private final String flowTagName;

  CotEncoder(String clusterId) {
    flowTagName = CotDecoder.getFlowTagName(clusterId);
  }

  static String encodePong(long nowMillis) {
    return CotXml.startEvent(
            "takPong", "t-x-c-t-r", nowMillis, nowMillis, nowMillis + CONTROL_VALIDITY_MILLIS)
        + CONTROL_POINT
        + "</event>";
  }

  /**
   * Returns the {@code stale} of a delete or cancellation at {@code timeMillis}. Its validity of 20
   * to 120 s is a checksum, which identifies an echo whose relay has removed the flow tag. It is
   * never within 100 ms of a whole second, as other senders' validities are.
   */
  static long computeControlStaleMillis(String flowTagName, long timeMillis) {
    int checksum =
        Math.floorMod(Hashes.combineHashes(Hashes.hashText(flowTagName), timeMillis), 100 * 800);
    return timeMillis + CONTROL_VALIDITY_MILLIS + checksum / 800 * 1000L + 100 + checksum % 800;
  }

  /** Returns whether the post is connected, and not far behind in the shard of {@code trackId}. */
  static boolean isCurrent(String trackId, EncodingContext context) {
    return context.status().state() == PostStatus.State.CONNECTED
        && getLagMillis(trackId, context) <= MAX_CURRENT_LAG_MILLIS;
  }

  /** A new client can hold a later state from a post that is more current than this one. */
  static boolean mayBeOutdated(Step step, EncodingContext context) {
    String trackId = step.track().id();
    return step.previousVersion() == 0
        && context.getAgeMillis(step.track()) > AlarmMonitor.MAX_LAG_MILLIS
        && !isCurrent(trackId, context)
        && (getLagMillis(trackId, context) > AlarmMonitor.MAX_LAG_MILLIS
            || !context
                .status()
                .shards()
                .get(context.settings().shardMap().getShard(trackId))
                .ownerAlive());
  }

  /** That state can also be a later alert, which a cancellation would end. */
  static boolean defersCancellation(Step step, EncodingContext context) {
    return step.previousVersion() == 0
        && !isCurrent(step.track().id(), context)
        && !CotAlertUids.findPossible(step.track()).isEmpty();
  }

  @Override
  public void encodeUpdate(Step step, EncodingContext context, OutputBuffer output) {
    encodeUpdate(step, mayHoldRemarks(step, context), context, output);
  }

  /** ATAK keeps a marker's remarks, also its user's own, until an event has an element for them. */
  private static boolean mayHoldRemarks(Step step, EncodingContext context) {
    TrackState previous = step.previous();
    if (previous == null) {
      Attributes attributes = step.track().attributes();
      return !attributes.isAlert()
          && (attributes.getLastAlertEvent() != null || attributes.values().exercise() != null);
    }
    Markings markings = Markings.fromTrack(previous, context.settings().precision());
    return markings.isExercise()
        || !markings.markings().isEmpty()
        || previous.attributes().isAlert()
        || previous.attributes().isUnconfirmed()
        || !describeDiskRecovery(previous, context).isEmpty();
  }

  void encodeUpdate(
      Step step, boolean replacesRemarks, EncodingContext context, OutputBuffer output) {
    if (mayBeOutdated(step, context)) {
      long asOfMillis =
          context.status().clusterTimeMillis() - getLagMillis(step.track().id(), context);
      String note =
          "State as of "
              + Instant.ofEpochMilli(asOfMillis)
              + ", from a post that was cut off or behind.";
      encodeState(step, List.of(note), true, context, output);
    } else if (context.isUnconfirmed(step.track())) {
      encodeState(step, List.of(UNCONFIRMED_NOTE), false, context, output);
    } else {
      List<String> notes = describeDiskRecovery(step.track(), context);
      encodeState(
          step, notes.isEmpty() && replacesRemarks ? List.of("") : notes, false, context, output);
    }
  }

  /** Returns a note for a track that has not been reported since its shard resumed from disks. */
  private static List<String> describeDiskRecovery(TrackState track, EncodingContext context) {
    PostStatus.DiskRecovery recovery = context.status().diskRecovery();
    // The members' disks can be later than this post's stored picture.
    return recovery != null
            && context.getObservedAtMillis(track)
                <= recovery.lastSavedMillis() + TimeBase.RESULT_BOUND_MILLIS
            && recovery.shards().contains(context.settings().shardMap().getShard(track.id()))
        ? List.of(
            "Resumed from disks; changes after "
                + Instant.ofEpochMilli(recovery.lastSavedMillis())
                + " can be missing.")
        : List.of();
  }

  /** Encodes an update with {@code note} among its remarks. */
  void encodeWithNote(Step step, String note, EncodingContext context, OutputBuffer output) {
    encodeState(step, List.of(note), false, context, output);
  }

  @Override
  public void encodeRemoval(Step step, EncodingContext context, OutputBuffer output) {
    encodeDelete(step, true, context, output);
  }

  /** A delete that {@code isForced} removes the client's marker. Any other marks it stale. */
  void encodeDelete(Step step, boolean isForced, EncodingContext context, OutputBuffer output) {
    encodeDelete(
        step.track(),
        findHeldUids(step).addUids(CotAlertUids.findPossible(step.track())),
        isForced,
        context,
        output);
  }

  void encodeDelete(
      TrackState track,
      CotAlertUids heldUids,
      boolean isForced,
      EncodingContext context,
      OutputBuffer output) {
    encodeAlertEnds(track, heldUids, context, output);
    encodeDeleteEvent(track, track.id(), isForced, context, output);
  }

  /** A client whose previous state is no longer known can hold any earlier alert. */
  private static CotAlertUids findHeldUids(Step step) {
    return step.previous() != null
        ? CotAlertUids.findShown(step.previous())
        : CotAlertUids.findPossible(step.track());
  }

  private void encodeState(
      Step step,
      List<String> notes,
      boolean isOutdated,
      EncodingContext context,
      OutputBuffer output) {
    TrackState track = step.track();
    List<Alert> alerts = track.attributes().alerts();
    // ATAK removes the marker of a cancelled uid, so the update follows the cancellation.
    if (!defersCancellation(step, context)) {
      encodeAlertEnds(
          track, findHeldUids(step).removeUids(CotAlertUids.findShown(track)), context, output);
    }
    long staleAtMillis =
        Math.max(
            context.getObservedAtMillis(track) + track.attributes().getStaleAfterMillis(),
            track.attributes().getAlertsValidUntilMillis());
    if (track.attributes().isWithdrawn() || (isOutdated && alerts.isEmpty())) {
      staleAtMillis = Math.min(staleAtMillis, context.nowMillis());
    }
    encodeEvent(
        track,
        track.id(),
        alerts.isEmpty() ? null : alerts.get(0),
        staleAtMillis,
        notes,
        context,
        output);
    for (int index = 1; index < alerts.size(); index++) {
      Alert alert = alerts.get(index);
      encodeEvent(
          track, getAlertUid(track, alert.kind()), alert, staleAtMillis, notes, context, output);
    }
    if (track.attributes().isWithdrawn() && step.previousVersion() != 0) {
      encodeDeleteEvent(track, track.id(), false, context, output);
    }
  }

  void encodeAlertEnds(
      TrackState track, CotAlertUids endedUids, EncodingContext context, OutputBuffer output) {
    if (endedUids.isEmpty()) {
      return;
    }
    endedUids
        .listFurtherKinds()
        .forEach(kind -> encodeFurtherAlertEnd(track, kind, context, output));
    if (endedUids.hasOwnUid()) {
      encodeCancellation(track, track.id(), context, output);
    }
  }

  private void encodeFurtherAlertEnd(
      TrackState track, AlertKind kind, EncodingContext context, OutputBuffer output) {
    if (CotTrackEvent.raisesWarning(kind)) {
      encodeCancellation(track, getAlertUid(track, kind), context, output);
    }
    encodeDeleteEvent(track, getAlertUid(track, kind), true, context, output);
  }

  /**
   * ATAK takes {@code stale - start} as the validity from the time of receipt, so the interval is
   * only what remains of the track's freshness. {@code time} is the observation's.
   */
  private void encodeEvent(
      TrackState track,
      String uid,
      @Nullable Alert alert,
      long staleAtMillis,
      List<String> notes,
      EncodingContext context,
      OutputBuffer output) {
    CotTrackEvent event = new CotTrackEvent(track, context.settings().precision());
    StringBuilder xml =
        event.startEvent(
            uid,
            alert == null ? event.getType() : alert.cotType(),
            context.getObservedAtMillis(track),
            Math.min(context.nowMillis(), staleAtMillis - STALE_VALIDITY_MILLIS),
            staleAtMillis);
    event.appendDetails(xml, alert, notes);
    // An echo of an unsaved state would be later than the track, and would be saved.
    finishEvent(xml, alert != null || track.version() == 0, context, output);
  }

  private void encodeDeleteEvent(
      TrackState track,
      String uid,
      boolean isForced,
      EncodingContext context,
      OutputBuffer output) {
    long nowMillis = context.nowMillis();
    StringBuilder xml =
        CotXml.startEvent(
            uid + "-delete-" + track.version(),
            CotDecoder.DELETE_TYPE,
            nowMillis,
            nowMillis,
            computeControlStaleMillis(flowTagName, nowMillis));
    xml.append(CONTROL_POINT).append("<detail>");
    CotTrackEvent.appendLink(
        xml, uid, "none", new CotTrackEvent(track, context.settings().precision()).getType());
    finishEvent(xml.append(isForced ? "<__forcedelete/>" : ""), true, context, output);
  }

  /** Only this event ends ATAK's warning. A delete removes just the marker. */
  private void encodeCancellation(
      TrackState track, String uid, EncodingContext context, OutputBuffer output) {
    long nowMillis = context.nowMillis();
    CotTrackEvent event = new CotTrackEvent(track, context.settings().precision());
    StringBuilder xml =
        event.startEvent(
            uid,
            CotDecoder.CANCELLATION_TYPE,
            nowMillis,
            nowMillis,
            computeControlStaleMillis(flowTagName, nowMillis));
    event.appendEmergency(xml, "cancel", "true");
    finishEvent(xml, true, context, output);
  }

  private void finishEvent(
      StringBuilder xml, boolean hasFlowTag, EncodingContext context, OutputBuffer output) {
    if (hasFlowTag) {
      CotXml.appendTime(xml.append("<_flow-tags_"), flowTagName, context.nowMillis());
      xml.append("/>");
    }
    output.putBytes(OutputBuffer.encodeText(xml.append("</detail></event>").toString()));
  }

  private static long getLagMillis(String trackId, EncodingContext context) {
    return context
        .status()
        .picture()
        .shards()
        .get(context.settings().shardMap().getShard(trackId))
        .lagMillis();
  }

  private static String getAlertUid(TrackState track, AlertKind kind) {
    return track.id() + getAlertUidSuffix(kind);
  }

  static String getAlertUidSuffix(AlertKind kind) {
    return "-" + ReportFields.getPublicName(kind);
  }
}
