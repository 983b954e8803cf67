package org.trackpicture.server.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.server.access.AuditLog;
import org.trackpicture.server.access.Credential;
import org.trackpicture.server.access.Permission;
import org.trackpicture.server.config.ErrorMessages;
import org.trackpicture.server.fanout.FanOut;
import org.trackpicture.server.outbox.ManualEntries;
import org.trackpicture.server.outbox.Outbox;
import org.trackpicture.server.outbox.OutboxEntry;
import org.trackpicture.server.outbox.OutboxEntry.Status;
import org.trackpicture.server.outbox.ProvisionalTime;
import org.trackpicture.server.post.PostHandle;
import org.trackpicture.server.report.ReportFields;
import org.trackpicture.server.report.SensorReport;

/** Lists, adds and cancels the manual entries of the outbox. Each change is audited. */
final class OutboxEndpoints {
  private static final String PATH = "/v1/outbox";

  /** Covers an attempt for which a cancellation waits, and is below a client's timeout. */
  private static final long TIMEOUT_MILLIS = 6_000;

  private final Outbox outbox;
  private final PostHandle post;
  private final FanOut fanOut;
  private final AuditLog auditLog;
  private final DecisionClock clock;
  private final BooleanSupplier isRetired;

  OutboxEndpoints(
      Outbox outbox,
      PostHandle post,
      FanOut fanOut,
      AuditLog auditLog,
      DecisionClock clock,
      BooleanSupplier isRetired) {
    this.isRetired = isRetired;
    this.outbox = outbox;
    this.post = post;
    this.fanOut = fanOut;
    this.auditLog = auditLog;
    this.clock = clock;
  }

  List<Route> getRoutes() {
    String entryPath = PATH + "/{id}";
    return List.of(
        new Route(HttpMethod.GET, PATH, Permission.READ_PICTURE, this::listEntries),
        new Route(HttpMethod.GET, entryPath, Permission.READ_PICTURE, this::getEntry),
        new Route(HttpMethod.PUT, entryPath, Permission.AMEND_TRACKS, this::addEntry),
        new Route(HttpMethod.DELETE, entryPath, Permission.AMEND_TRACKS, this::cancelEntry));
  }

  private void listEntries(Exchange exchange) {
    ObjectNode document = JsonNodeFactory.instance.objectNode();
    ArrayNode entries = document.putArray("entries");
    outbox.getEntries().forEach(entry -> entries.add(buildEntry(entry)));
    exchange.sendJson(document.put("capacity", Outbox.CAPACITY));
  }

  private void getEntry(Exchange exchange) {
    String trackId = getTrackId(exchange);
    exchange.sendJson(
        buildEntry(
            outbox
                .findEntry(trackId)
                .filter(entry -> entry.status() != Status.CANCELLED)
                .orElseThrow(() -> createMissingProblem(trackId))));
  }

  /** The operation id is that of the same request to /v1/tracks, which can have been saved. */
  private void addEntry(Exchange exchange) {
    if (isRetired.getAsBoolean()) {
      throw new ProblemException(
          HttpResponseStatus.SERVICE_UNAVAILABLE,
          "this post is retired from the roster and can never submit an entry; send it to a member");
    }
    String trackId = getTrackId(exchange);
    ObjectNode body = (ObjectNode) JsonBodies.parseObject(exchange.getBody(), ManualEntries.KEYS);
    String target = trackId + OperatorEndpoints.formatValues(body);
    long operationId = DatedRequestSubmitter.createOperationId(exchange, target);
    DecisionClock.Timing timing = DecisionClock.Timing.readFrom(exchange);
    exchange.continueWhenDone(
        fanOut.findLastAmendment(trackId),
        shown -> {
          ProvisionalTime acceptedAt = ProvisionalTime.readTime(post);
          long decidedAtMillis =
              acceptedAt == null
                  ? clock.assignTime(trackId, operationId, timing, shown).millis()
                  : selectProvisionalTime(trackId, timing, acceptedAt);
          SensorReport report = ManualEntries.parseReport(trackId, body, decidedAtMillis);
          if (acceptedAt == null) {
            checkTime(report.observedAtMillis());
          }
          body.removeIf(value -> value.isNull());
          OutboxEntry entry =
              new OutboxEntry(
                  trackId,
                  exchange.getCredential(),
                  exchange.getRemoteAddress(),
                  operationId,
                  decidedAtMillis,
                  body.put("observed_at", report.observedAtMillis()),
                  new OutboxEntry.Outcome(Status.WAITING),
                  acceptedAt,
                  timing.statedMillis() != null);
          changeOutbox(
              exchange,
              "outbox-add",
              target,
              () -> outbox.addEntry(entry),
              held -> held.orElseThrow(OutboxEndpoints::createFullProblem));
        });
  }

  /** The post's clock can be wrong, so it overrides neither a client's time nor an entry's. */
  private long selectProvisionalTime(
      String trackId, DecisionClock.Timing timing, ProvisionalTime acceptedAt) {
    long earlierMillis = outbox.findEntry(trackId).map(OutboxEntry::decidedAtMillis).orElse(0L);
    return Objects.requireNonNullElse(
        timing.statedMillis(), Math.max(acceptedAt.clusterMillis(), earlierMillis + 1));
  }

  /** A time in the future could have passed by the first attempt, and would then be accepted. */
  private void checkTime(long observedAtMillis) {
    long nowMillis = post.getClusterTimeMillis();
    if (observedAtMillis > nowMillis + ClusterSettings.MAX_FUTURE_MILLIS) {
      throw ProblemException.createBadRequest(
          "observed_at is " + (observedAtMillis - nowMillis) + " ms after cluster time");
    }
  }

  private void cancelEntry(Exchange exchange) {
    String trackId = getTrackId(exchange);
    changeOutbox(
        exchange,
        "outbox-cancel",
        trackId,
        () -> outbox.cancelEntry(trackId),
        found -> {
          OutboxEntry entry = found.orElseThrow(() -> createMissingProblem(trackId));
          if (entry.status() != Status.CANCELLED) {
            throw new ProblemException(
                HttpResponseStatus.CONFLICT,
                "the entry of track "
                    + trackId
                    + " was sent, with the result "
                    + ReportFields.getPublicName(entry.status())
                    + "; drop the track to remove it");
          }
          return entry;
        });
  }

  /** {@code check} returns the entry with which to answer, or throws {@link ProblemException}. */
  private void changeOutbox(
      Exchange exchange,
      String action,
      String target,
      Supplier<CompletableFuture<Optional<OutboxEntry>>> change,
      Function<Optional<OutboxEntry>, OutboxEntry> check) {
    Credential operator = exchange.getCredential();
    String address = exchange.getRemoteAddress();
    OperatorEndpoints.checkAuditBudget(auditLog, operator);
    CompletableFuture<Supplier<OutboxEntry>> answer =
        auditLog
            .appendRequest(operator, address, action, target)
            .thenCompose(unused -> change.get())
            .orTimeout(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
            .handle(
                (found, failure) ->
                    () -> {
                      if (failure != null) {
                        throw createStorageProblem(failure);
                      }
                      return check.apply(found);
                    });
    exchange.continueWhenDone(
        answer,
        supplier -> {
          try {
            OutboxEntry entry = supplier.get();
            auditLog.appendEntry(
                operator, address, action, target, ReportFields.getPublicName(entry.status()));
            exchange.sendJson(buildEntry(entry));
          } catch (ProblemException problem) {
            auditLog.appendEntry(
                operator, address, action, target, "failed: " + problem.getMessage());
            throw problem;
          }
        });
  }

  private static ProblemException createStorageProblem(Throwable failure) {
    if (failure.getCause() instanceof UncheckedIOException wrapper && wrapper.getCause() != null) {
      return new ProblemException(
          HttpResponseStatus.INSUFFICIENT_STORAGE,
          "the post cannot write its outbox: " + ErrorMessages.describeError(wrapper.getCause()));
    }
    // Clients take 503 for a request without effect.
    return new ProblemException(
        HttpResponseStatus.INTERNAL_SERVER_ERROR,
        "the post did not write its outbox within "
            + TIMEOUT_MILLIS
            + " ms, and can still do so; repeat the request");
  }

  private static ProblemException createFullProblem() {
    return new ProblemException(
        HttpResponseStatus.INSUFFICIENT_STORAGE,
        "the outbox has its maximum of "
            + Outbox.CAPACITY
            + " tracks or "
            + Outbox.MAX_ENTRY_COUNT
            + " entries; cancel one first");
  }

  private static ProblemException createMissingProblem(String trackId) {
    return new ProblemException(
        HttpResponseStatus.NOT_FOUND, "the outbox has no entry of track " + trackId);
  }

  private static String getTrackId(Exchange exchange) {
    return ReportFields.checkTrackId(exchange.getPath().substring(PATH.length() + 1));
  }

  private static ObjectNode buildEntry(OutboxEntry entry) {
    OutboxEntry.Outcome outcome = entry.outcome();
    ObjectNode document =
        JsonNodeFactory.instance
            .objectNode()
            .put("track_id", entry.trackId())
            .put("status", ReportFields.getPublicName(outcome.status()))
            .put("entered_by", entry.operator().id())
            .put("decided_at", entry.decidedAtMillis())
            .setAll(entry.values());
    if (outcome.reason() != null) {
      document.put("reason", ReportFields.getPublicName(outcome.reason()));
      document.put("detail", outcome.detail());
    }
    return outcome.version() == 0 ? document : document.put("version", outcome.version());
  }
}
