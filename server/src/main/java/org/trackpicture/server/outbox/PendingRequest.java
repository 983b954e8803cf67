package org.trackpicture.server.outbox;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.PackedCodec;
import org.trackpicture.server.post.PostHandle;

/**
 * A request that the post has accepted and must get saved, because its sender will not repeat it.
 * Once a {@link RetryTable} holds it, that table's lock guards it.
 */
public final class PendingRequest {
  /** With its share of the table's list, its listener and an unshared description. */
  private static final int BASE_BYTES = 320;

  static final Comparator<PendingRequest> SUBMISSION_ORDER =
      Comparator.comparingLong(pending -> pending.sequenceNumber);

  private static final Result UNKNOWN = new Result.Unknown();

  /** A full table keeps, stores and retries the higher ones first. */
  enum Priority {
    ORDINARY,
    /** A delete can end an alert, but mostly ends only a track. */
    REMOVAL,
    CANCELLATION,
    ALERT
  }

  /** What happens to a request. Any thread can call it. */
  public interface Listener {
    Listener NONE = new Listener() {};

    default void onRetry() {}

    /** Gets the result of each attempt. */
    default void onResult(Result result) {}

    /** Runs once, when the request is not retried any more. */
    default void onLastResult(Result result) {}

    /** Runs before {@link #onLastResult} if the request is given up for lack of memory. */
    default void onOverflow() {}
  }

  /** The order of arrival at the post. */
  final long sequenceNumber;

  final String clientId;
  final Listener listener;
  Request request;
  @Nullable ProvisionalTime acceptedAt;
  Result lastResult = UNKNOWN;
  boolean isInFlight;
  boolean isFinished;

  PendingRequest(long sequenceNumber, String clientId, Request request, Listener listener) {
    this.sequenceNumber = sequenceNumber;
    this.clientId = clientId;
    this.request = request;
    this.listener = listener;
  }

  public String getClientId() {
    return clientId;
  }

  /** Returns whether the request is an alert or a removal, which no later report replaces. */
  boolean isEvent() {
    return request instanceof Request.Report report
        ? report.isAlert()
        : !(request instanceof Request.Naming);
  }

  boolean isAlert() {
    return request instanceof Request.Report report && report.isAlert();
  }

  /** A stale mark from a feed other than CoT is only a sensor's end of track. */
  Priority getPriority() {
    if (request instanceof Request.Withdrawal withdrawal) {
      return switch (withdrawal.effect()) {
        case CANCELLATION -> Priority.CANCELLATION;
        case DROP -> Priority.REMOVAL;
        case STALE_MARK ->
            withdrawal.receipt().channel() == Receipt.Channel.COT
                ? Priority.REMOVAL
                : Priority.ORDINARY;
      };
    }
    if (isAlert()) {
      return Priority.ALERT;
    }
    return isEvent() ? Priority.CANCELLATION : Priority.ORDINARY;
  }

  boolean isUrgent() {
    return getPriority() != Priority.ORDINARY;
  }

  String getSource() {
    if (request instanceof Request.Report report) {
      return report.source();
    }
    if (request instanceof Request.Withdrawal withdrawal) {
      return withdrawal.source();
    }
    return request instanceof Request.Dated dated ? dated.origin().operator() : "";
  }

  int estimateBytes() {
    return BASE_BYTES
        + (request instanceof Request.Report report
            ? 2 * report.quality().cotDetail().length()
            : 0);
  }

  void finishRequest() {
    if (!isFinished) {
      isFinished = true;
      listener.onLastResult(lastResult);
    }
  }

  /**
   * Corrects the times that the post has assigned by a wrong clock, and returns whether it was
   * wrong. A device's own time stays.
   */
  boolean correctTimes(PostHandle post, Precision precision) {
    if (acceptedAt == null) {
      return false;
    }
    boolean isFinal = ProvisionalTime.readTime(post) == null;
    long correctionMillis = acceptedAt.computeCorrectionMillis(post);
    if (correctionMillis != 0) {
      request = shiftTimes(request, acceptedAt, correctionMillis, precision);
    }
    acceptedAt = isFinal ? null : acceptedAt.applyCorrection(correctionMillis, post);
    return correctionMillis != 0;
  }

  private static Request shiftTimes(
      Request request, ProvisionalTime acceptedAt, long correctionMillis, Precision precision) {
    if (request instanceof Request.Report report) {
      long timeMillis = report.getTimeMillis(precision) + correctionMillis;
      return (report.quality().isUndated() ? report.withTime(timeMillis, precision) : report)
          .withReceipt(shiftReceipt(report.receipt(), correctionMillis));
    }
    if (request instanceof Request.Withdrawal withdrawal) {
      long timeMillis = withdrawal.timeMillis();
      boolean isUndated = timeMillis == withdrawal.receipt().timeMillis();
      return new Request.Withdrawal(
          withdrawal.trackId(),
          withdrawal.source(),
          isUndated ? timeMillis + correctionMillis : timeMillis,
          withdrawal.effect(),
          withdrawal.alertKind(),
          shiftReceipt(withdrawal.receipt(), correctionMillis),
          withdrawal.exclusiveSource(),
          withdrawal.shownAlerts());
    }
    if (!(request instanceof Request.Dated dated)
        || !acceptedAt.isByWrongClock(dated.origin().decidedAtMillis(), correctionMillis)) {
      return request;
    }
    Origin origin =
        new Origin(dated.origin().operator(), dated.origin().decidedAtMillis() + correctionMillis);
    if (request instanceof Request.Drop drop) {
      return drop.withOrigin(origin, drop.uncertaintyMillis());
    }
    Request.Naming naming = (Request.Naming) request;
    return new Request.Naming(
        naming.trackId(), naming.source(), naming.label(), origin.decidedAtMillis());
  }

  private static Receipt shiftReceipt(Receipt receipt, long correctionMillis) {
    return receipt.timeMillis() == 0
        ? receipt
        : new Receipt(receipt.channel(), receipt.timeMillis() + correctionMillis);
  }

  /** Returns a copy that no other thread changes. */
  PendingRequest copyRequest() {
    PendingRequest copy = new PendingRequest(sequenceNumber, clientId, request, Listener.NONE);
    copy.acceptedAt = acceptedAt;
    return copy;
  }

  void writeTo(ByteWriter writer) {
    boolean isReport = request instanceof Request.Report;
    writer.writeUnsigned(sequenceNumber).writeString(clientId).writeBoolean(isReport);
    new PackedCodec().writeValue(request, isReport ? Request.Report.class : Request.class, writer);
    writer.writeBoolean(acceptedAt != null);
    if (acceptedAt != null) {
      writer
          .writeSigned(acceptedAt.clusterMillis())
          .writeSigned(acceptedAt.startMillis())
          .writeSigned(acceptedAt.wallMillis());
    }
  }

  static PendingRequest readFrom(ByteReader reader) {
    long sequenceNumber = reader.readUnsigned();
    String clientId = reader.readString().intern();
    Class<? extends Request> type = reader.readBoolean() ? Request.Report.class : Request.class;
    PendingRequest pending =
        new PendingRequest(
            sequenceNumber, clientId, new PackedCodec().readValue(reader, type), Listener.NONE);
    if (reader.readBoolean()) {
      pending.acceptedAt =
          new ProvisionalTime(reader.readSigned(), reader.readSigned(), reader.readSigned(), null);
    }
    return pending;
  }
}
