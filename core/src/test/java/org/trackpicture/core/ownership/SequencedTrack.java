package org.trackpicture.core.ownership;

import java.util.List;
import java.util.Set;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.Sequencer;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.ObservationHistory;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/** One vessel at its owner, and requests about it. Times are seconds after the start. */
class SequencedTrack {
  static final String ID = "a";
  static final String SENSOR = "sensor";
  static final String ALERT_DETAIL = "<remarks>help</remarks>";

  private static final long START_MILLIS = 1_800_000_000_000L;
  static final ClusterSettings SETTINGS =
      new ClusterSettings(Precision.STANDARD, new ShardMap(List.of(), 1, 1), 1_800_000, 10);

  private ShardLog log = new ShardLog();
  private Sequencer sequencer = createSequencer();
  private ShardLog standbyLog = new ShardLog();
  private long nowMillis = toMillis(600);
  private long operationId;

  static long toMillis(double seconds) {
    return START_MILLIS + Math.round(seconds * 1000);
  }

  Result submitRequest(Request request) {
    return sequencer.sequenceRequest(request, nowMillis);
  }

  /** Continues at a new owner, which has only the stored form of the log. */
  void replaceOwner() {
    replicateBatch();
    standbyLog = ShardLog.fromSnapshot(copyBatch(log.createSnapshot()));
    log = ShardLog.fromSnapshot(copyBatch(log.createSnapshot()));
    sequencer = createSequencer();
  }

  LogBatch replicateBatch() {
    LogBatch batch = copyBatch(sequencer.takeBatch());
    standbyLog.applyBatch(batch);
    return batch;
  }

  TrackFacts getStandbyFacts() {
    return standbyLog.getMemberState().getFacts(standbyLog.getTrack(ID), SETTINGS.precision());
  }

  /** Continues at the standby, which has applied each batch. */
  void takeOverAtStandby() {
    replicateBatch();
    ShardLog formerLog = log;
    log = standbyLog;
    standbyLog = formerLog;
    sequencer = createSequencer();
  }

  private static LogBatch copyBatch(LogBatch batch) {
    ByteWriter writer = new ByteWriter();
    batch.writeTo(writer);
    return LogBatch.readFrom(new ByteReader(writer.toByteArray()));
  }

  TrackFacts getFacts() {
    return log.getMemberState().getFacts(getState(), SETTINGS.precision());
  }

  /** Returns what a returning owner or standby submits. */
  Request.Restoration createRestoration() {
    return new Request.Restoration(getState(), false, getFacts());
  }

  static boolean hasAlert(TrackState state) {
    return !state.dropped() && state.attributes().isAlert();
  }

  /** Returns {@code request} as a CoT feed receives it at {@code seconds}. */
  static Request receiveAt(double seconds, Request request) {
    return new Receipt(Receipt.Channel.COT, toMillis(seconds)).stampRequest(request);
  }

  /** Continues with only what a replica holds. */
  void recoverFromReplica(TrackState state) {
    log = new ShardLog();
    log.appendState(state);
    sequencer = createSequencer();
    replaceOwner();
  }

  void recoverFromDisksAt(double seconds) {
    setClusterTime(seconds);
    log.dropExpiredTracks(state -> SETTINGS.isExpired(state, nowMillis), nowMillis);
    replaceOwner();
  }

  void setClusterTime(double seconds) {
    nowMillis = toMillis(seconds);
  }

  void expireTracksAt(double seconds) {
    nowMillis = toMillis(seconds);
    sequencer.expireTracks(nowMillis, unused -> nowMillis);
  }

  Sequencer getSequencer() {
    return sequencer;
  }

  ShardLog getLog() {
    return log;
  }

  TrackState getState() {
    return log.getTrack(ID);
  }

  Attributes getAttributes() {
    return getState().attributes();
  }

  Request.Report createReport(double seconds) {
    return createReport(seconds, null, null);
  }

  Request.Report createReport(double seconds, Affiliation affiliation, String label) {
    return createReport(
        seconds, SENSOR, new Description(Domain.SEA, affiliation, label, "a-u-S"), Quality.NONE);
  }

  Request.Report createCoarseReport(double seconds, Affiliation affiliation) {
    return createReport(
        seconds,
        SENSOR,
        new Description(Domain.SEA, affiliation, null, "a-u-S"),
        new Quality(new Accuracy(2_000, Double.NaN, Double.NaN, Double.NaN), 0, false));
  }

  Request.Report createAlert(double seconds, String source) {
    return createReport(
        seconds,
        source,
        new Description(null, null, null, "b-a-o-tbl"),
        new Quality(Accuracy.NONE, 86_400, false, false, ALERT_DETAIL));
  }

  Request.Report createReport(
      double seconds, String source, Description description, Quality quality) {
    return new Request.Report(
        ID,
        Precision.STANDARD.roundObservation(
            toMillis(seconds), 54 + seconds / 10_000, 18, Double.NaN, Double.NaN, Double.NaN),
        source,
        description,
        quality);
  }

  /** Returns a report that states the velocity, so it can take the track over at once. */
  Request.Report createReportWithCourse(double seconds, String source, Description description) {
    return new Request.Report(
        ID,
        Precision.STANDARD.roundObservation(
            toMillis(seconds), 54 + seconds / 10_000, 18, Double.NaN, 11, 0),
        source,
        description,
        Quality.NONE);
  }

  Request.ManualEntry createEntry(double seconds) {
    return new Request.ManualEntry(
        ++operationId,
        createOrigin(seconds),
        0,
        createReport(seconds, "manual entry", Description.NONE, Quality.NONE.withUnlimitedReach()));
  }

  Request.Naming createName(double seconds, String label) {
    return new Request.Naming(
        ID, Request.NO_OPERATION_ID, new Origin(SENSOR, toMillis(seconds)), 0, label);
  }

  Request.Amendment createAmendment(double seconds, String label) {
    return new Request.Amendment(
        ID, ++operationId, createOrigin(seconds), false, null, true, label);
  }

  /** Returns a drop by an operator who has seen every kind of alert. */
  Request.Drop createDrop(double seconds) {
    return new Request.Drop(
        ID, ++operationId, createOrigin(seconds), 0, Set.of(AlertKind.values()));
  }

  Request.Withdrawal createWithdrawal(double seconds, String source, boolean drops) {
    return new Request.Withdrawal(ID, source, toMillis(seconds), drops);
  }

  Request.Withdrawal createCancellation(double seconds, String source) {
    return Request.Withdrawal.createCancellation(
        ID, source, toMillis(seconds), AlertKind.EMERGENCY);
  }

  static Origin createOrigin(double seconds) {
    return new Origin("watch", toMillis(seconds));
  }

  private Sequencer createSequencer() {
    return new Sequencer(SETTINGS, log, 1, 1, () -> Integer.MAX_VALUE, new ObservationHistory());
  }
}
