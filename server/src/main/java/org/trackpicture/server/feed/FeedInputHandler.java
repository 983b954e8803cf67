package org.trackpicture.server.feed;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.TrackView;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.ShownAlert;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.access.AuditLog;
import org.trackpicture.server.access.Credential;
import org.trackpicture.server.access.Permission;
import org.trackpicture.server.access.Role;
import org.trackpicture.server.report.LiveSignal;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.task.TaskErrors;

/** Decodes the frames or datagrams of one channel, and submits what its credential allows. */
@SuppressWarnings("FutureReturnValueIgnored")
final class FeedInputHandler extends SimpleChannelInboundHandler<ByteBuf> implements FeedSink {
  private static final long MAX_RECEIPT_LEAD_MILLIS = 250;

  private final FeedServices services;
  private final FeedProtocol protocol;
  private final FrameDecoder decoder;
  private final FeedSubmitter submitter;
  private final Credential credential;
  private final RequestOrigin origin;
  private final BacklogDetector backlog;
  private boolean isLastReportUndated;
  private long receivedAtMillis;
  private long eventReceiptMillis;
  private boolean followsRemoval;
  private InetSocketAddress sender = new InetSocketAddress(0);
  private String sensorSuffix = "";
  private boolean hasPendingPing;

  FeedInputHandler(
      FeedServices services,
      FeedProtocol protocol,
      FrameDecoder decoder,
      FeedSubmitter submitter,
      Credential credential,
      RequestOrigin origin,
      BacklogDetector backlog) {
    this.backlog = backlog;
    this.services = services;
    this.protocol = protocol;
    this.decoder = decoder;
    this.submitter = submitter;
    this.credential = credential;
    this.origin = origin;
  }

  /** Returns the credential of a configured feed, which has no authentication of its own. */
  static Credential createFeedCredential(FeedsConfig.Feed feed) {
    return new Credential("feed:" + feed.name(), feed.allowsDrops() ? Role.OPERATOR : Role.SENSOR);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    decodeInput(frame, context.channel().remoteAddress());
    if (hasPendingPing && context.channel().isWritable()) {
      String pong = CotEncoder.encodePong(services.post().getClusterTimeMillis());
      context.writeAndFlush(ByteBufUtil.writeUtf8(context.alloc(), pong), context.voidPromise());
    }
    hasPendingPing = false;
  }

  /** Decodes one frame or datagram. */
  void decodeInput(ByteBuf bytes, SocketAddress senderAddress) {
    long nowMillis = services.post().getClusterTimeMillis();
    receivedAtMillis = nowMillis;
    sender = (InetSocketAddress) senderAddress;
    origin.onMessage(sender, nowMillis);
    sensorSuffix = "";
    decoder.decodeFrame(bytes, sender.toString(), nowMillis, this);
  }

  /** A stalled connection looks like a silent one, and would deliver messages of unknown age. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent && isLastReportUndated) {
      backlog.recordProgress(services.post().getClusterTimeMillis());
      // After the post's own pause, the connection was not silent.
      if (!backlog.isDraining()) {
        onEvent("idle_timeout");
        // After a reset, the next write of a sender that never reads fails, and is not lost unseen.
        context.channel().config().setOption(ChannelOption.SO_LINGER, 0);
        context.close();
      }
    }
    context.fireUserEventTriggered(event);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    origin.onDisconnect(sender);
    context.fireChannelInactive();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof TooLongFrameException) {
      onInvalid(String.valueOf(cause.getMessage()));
    } else {
      if (!(cause instanceof IOException
          || cause instanceof DecoderException
          || cause instanceof ChannelException)) {
        TaskErrors.logError(cause);
      }
      onEvent("connection_error");

      context.close();
    }
  }

  @Override
  public void onReport(SensorReport report, boolean isDated) {
    if (!isAllowed(Permission.SUBMIT_REPORTS)) {
      origin.onRefusal(submitter.createRequest(report, credential.id()));
      return;
    }
    isLastReportUndated = !isDated;
    if (!isDated && !report.isAlert() && !backlog.admitMessage(receivedAtMillis)) {
      onEvent("backlog");
      return;
    }
    String source = resolveSource(report.trackId(), report.description());
    Request.Report request = submitter.createRequest(endExercise(report, source), source);
    if (protocol != FeedProtocol.COT && report.label() != null) {
      request =
          request.withQuality(
              request.quality().withCachedLabel(decoder.getCachedLabelMillis(report.trackId())));
    }
    submitRequest(stampRequest(request));
  }

  /**
   * An unmarked CoT event or ASTERIX target is real. The decoder states that only for the exercises
   * that it has seen, which excludes those before a restart.
   */
  private SensorReport endExercise(SensorReport report, String source) {
    if (!(protocol == FeedProtocol.COT || protocol == FeedProtocol.ASTERIX)
        || report.description().exercise() != null) {
      return report;
    }
    TrackState shown = services.fanOut().getMarkedTracks().findTrack(report.trackId());
    return shown != null && claimsExercise(shown, source)
        ? report.withDescription(report.description().withValue(Field.EXERCISE, false))
        : report;
  }

  private static boolean claimsExercise(TrackState track, String source) {
    return track.attributes().facts().facts().sources().stream()
        .filter(facts -> Scope.getSourceName(facts.source()).equals(source))
        .map(facts -> facts.findClaim(Field.EXERCISE))
        .anyMatch(claim -> claim != null && claim.value().equals(true));
  }

  @Override
  public @Nullable LiveSignal findLiveSignal(String trackId) {
    TrackState track = findAlertedTrack(trackId);
    return track == null
        ? null
        : LiveSignal.findSignal(track.attributes(), resolveSource(trackId, Description.NONE));
  }

  @Override
  public boolean lacksLiveSignal(String trackId) {
    return findLiveSignal(trackId) == null;
  }

  @Override
  public @Nullable AlertKind findShownAlertKind(String trackId) {
    TrackState track = findAlertedTrack(trackId);
    return track == null ? null : track.attributes().alerts().get(0).kind();
  }

  @Override
  public boolean lacksEmergency(String trackId) {
    Alert alert = findEmergency(findAlertedTrack(trackId));
    return alert == null || alert.isOrderUncertain();
  }

  @Override
  public @Nullable LastPosition findAlertPosition(String trackId) {
    TrackState track = findAlertedTrack(trackId);
    if (track == null) {
      return null;
    }
    Observation observation = track.observation();
    Precision precision = submitter.getPrecision();
    return new LastPosition(
        precision.toDegrees(observation.latitude()),
        precision.toDegrees(observation.longitude()),
        precision.toMetresPerSecond(observation.speed()),
        precision.toMillis(observation.time()));
  }

  @Override
  public boolean isAlertOfAliases(String trackId) {
    TrackState track = findAlertedTrack(trackId);
    return track != null
        && track.attributes().getEvents().stream()
            .noneMatch(event -> event.isAlert() && event.key().scope().trackId().isEmpty());
  }

  @Override
  public Set<AlertKind> findOwnAlertKinds(String trackId) {
    TrackState track = findAlertedTrack(trackId);
    if (track == null) {
      return Set.of();
    }
    String source = resolveSource(trackId, Description.NONE);
    return TrackView.findLiveAlerts(track.attributes().facts().explicitFacts()).stream()
        .filter(alert -> alert.source().equals(source))
        .map(ShownAlert::kind)
        .collect(Collectors.toSet());
  }

  @Override
  public boolean canLackAlerts() {
    return services.post().getStatus().state() == PostStatus.State.RECOVERING;
  }

  @Override
  public boolean showsAlertBetween(String trackId, long afterMillis, long untilMillis) {
    TrackState track = findAlertedTrack(trackId);
    long statedAtMillis = track == null ? 0 : track.attributes().alerts().get(0).statedAtMillis();
    return afterMillis < statedAtMillis && statedAtMillis <= untilMillis;
  }

  @Override
  public String getSenderName(String trackId, String connection) {
    return resolveSource(trackId, Description.NONE);
  }

  private @Nullable TrackState findAlertedTrack(String trackId) {
    return services.fanOut().getLocalContacts().findAlertedTrack(trackId);
  }

  private static @Nullable Alert findEmergency(@Nullable TrackState track) {
    return track == null
        ? null
        : track.attributes().alerts().stream()
            .filter(alert -> alert.kind() == AlertKind.EMERGENCY)
            .findFirst()
            .orElse(null);
  }

  /** A retry keeps this receipt. */
  private Request stampRequest(Request request) {
    long receiptMillis = selectReceiptMillis(request);
    return new Receipt(
            protocol == FeedProtocol.COT ? Receipt.Channel.COT : Receipt.Channel.FEED,
            receiptMillis)
        .stampRequest(request);
  }

  /** An alert that follows a removal within one millisecond must not have the same receipt. */
  private long selectReceiptMillis(Request request) {
    boolean isRemoval = request instanceof Request.Withdrawal;
    if (!isRemoval && !(request instanceof Request.Report report && report.isAlert())) {
      return receivedAtMillis;
    }
    long minMillis = eventReceiptMillis + (followsRemoval && !isRemoval ? 1 : 0);
    eventReceiptMillis =
        minMillis - receivedAtMillis < MAX_RECEIPT_LEAD_MILLIS
            ? Math.max(minMillis, receivedAtMillis)
            : receivedAtMillis;
    followsRemoval = isRemoval;
    return eventReceiptMillis;
  }

  @Override
  public void onName(String trackId, String label) {
    onDatedName(trackId, label, receivedAtMillis);
  }

  @Override
  public void onDatedName(String trackId, String label, long timeMillis) {
    if (isAllowed(Permission.SUBMIT_REPORTS)) {
      String source = resolveSource(trackId, Description.ofLabel(label));
      submitRequest(
          new Request.Naming(trackId, source, label, Math.min(timeMillis, receivedAtMillis)));
    }
  }

  @Override
  public void onDelete(String trackId, long timeMillis, boolean drops) {
    if (!isAllowed(drops ? Permission.AMEND_TRACKS : Permission.SUBMIT_REPORTS)) {
      if (drops) {
        services
            .accessControl()
            .getAuditLog()
            .appendAttempt(credential, sender.toString(), "drop", trackId, "forbidden");
        origin.onRefusal(new Request.Withdrawal(trackId, timeMillis, true));
      }
      return;
    }
    Request.Withdrawal withdrawal =
        new Request.Withdrawal(
            trackId, resolveSource(trackId, Description.NONE), timeMillis, drops);
    boolean isOperator = credential.role().allowsPermission(Permission.AMEND_TRACKS);
    Request request = stampRequest(isOperator ? withdrawal.toOperatorRequest() : withdrawal);
    if (trySubmitAudited(drops ? "drop" : "withdraw", request)) {
      return;
    }
    if (drops) {
      origin.onRefusal(request);
      onEvent("audit_limit");
    } else {
      submitRequest(request);
    }
  }

  /** An operator's withdrawal would also end the alerts of other sources. */
  @Override
  public void onOwnAlertsEnded(String trackId, long timeMillis) {
    submitCancellation(
        new Request.Withdrawal(
            trackId, resolveSource(trackId, Description.NONE), timeMillis, false));
  }

  /** Returns false, and submits nothing, for a sensor or past the budget of audited actions. */
  private boolean trySubmitAudited(String action, Request request) {
    AuditLog auditLog = services.accessControl().getAuditLog();
    if (!credential.role().allowsPermission(Permission.AMEND_TRACKS)
        || !auditLog.admitAction(credential)) {
      return false;
    }
    String remoteAddress = sender.toString();
    submitter.delaySubmissions(
        auditLog.appendRequest(credential, remoteAddress, action, request.trackId()));
    origin.onRequest(request);
    submitter.submitRequest(
        credential.id(),
        request,
        result -> {
          auditLog.appendResult(credential, remoteAddress, action, request.trackId(), result);
          onLastResult(request, result);
        });
    return true;
  }

  @Override
  public void onCancellation(
      String trackId, @Nullable AlertKind kind, long timeMillis, boolean isDated) {
    submitCancellation(
        Request.Withdrawal.createCancellation(
            trackId, resolveSource(trackId, Description.NONE), timeMillis, kind));
  }

  private void submitCancellation(Request cancellation) {
    if (isAllowed(Permission.SUBMIT_REPORTS)) {
      Request request = stampRequest(cancellation);
      if (!trySubmitAudited("cancel", request)) {
        submitRequest(request);
      }
    }
  }

  /** A cancellation that is stated before an alert and received after it leaves it uncertain. */
  @Override
  public void onUncertainAlert(String trackId, long timeMillis) {
    onCancellation(trackId, null, timeMillis - 1, true);
  }

  @Override
  public void onInvalid(String detail) {
    submitter.reportInvalid(detail);
  }

  @Override
  public void onEvent(String event) {
    submitter.getCounters().countEvent(event);
  }

  @Override
  public void onPing() {
    onEvent("ping");
    hasPendingPing = true;
  }

  @Override
  public void onSensor(String sensorName) {
    sensorSuffix = "/" + sensorName;
  }

  private String resolveSource(String trackId, Description description) {
    String source = origin.resolveSource(sender, trackId, description);
    return sensorSuffix.isEmpty() ? source : (source + sensorSuffix).intern();
  }

  private void submitRequest(Request request) {
    origin.onRequest(request);
    submitter.submitRequest(credential.id(), request, result -> onLastResult(request, result));
  }

  private void onLastResult(Request request, Result result) {
    if (result instanceof Result.Saved saved
        ? saved.omitsPosition()
        : !(result instanceof Result.Unknown)) {
      origin.onRefusal(request);
    }
  }

  private boolean isAllowed(Permission permission) {
    boolean allowed = credential.role().allowsPermission(permission);
    if (!allowed) {
      onEvent("forbidden");
    }
    return allowed;
  }
}
