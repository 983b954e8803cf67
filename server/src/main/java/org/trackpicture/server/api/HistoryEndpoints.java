package org.trackpicture.server.api;

import static org.trackpicture.server.fanout.OutputBuffer.encodeText;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.access.Permission;
import org.trackpicture.server.archive.ArchiveReader;
import org.trackpicture.server.archive.Period;
import org.trackpicture.server.archive.TrackArchive;
import org.trackpicture.server.fanout.EncodingContext;
import org.trackpicture.server.fanout.FanOut;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.fanout.Step;
import org.trackpicture.server.fanout.StreamEncoder;
import org.trackpicture.server.post.PostHandle;
import org.trackpicture.server.report.InvalidReportException;
import org.trackpicture.server.report.ReportFields;
import org.trackpicture.server.report.UtcTimes;

/** Reads of the track history: the versions of a period, and the picture at a time. */
final class HistoryEndpoints {
  /** A picture and an export each decode all tracks, which takes about 26 MB. */
  enum ReadKind {
    TRACK(4),
    PICTURE(2),
    EXPORT(2);

    final int threadCount;

    ReadKind(int threadCount) {
      this.threadCount = threadCount;
    }
  }

  static final String AT = "at";

  private static final String PATH = "/v1/history";
  private static final String GAPS_HEADER = "Trackpicture-History-Gaps";
  private static final long MAX_TIME_MILLIS = Long.MAX_VALUE;
  private static final int MAX_GAP_COUNT = 100;
  private static final List<String> PARAMETER_NAMES =
      Stream.concat(FilterParser.PARAMETER_NAMES.stream(), Stream.of("since", "until")).toList();
  private static final byte[] SHOWN_AT = encodeText(",\"shown_at\":");
  private static final byte[] DROPPED = encodeText(",\"dropped\":true");
  private static final byte[] AFTER_GAP = encodeText(",\"after_gap\":true");

  private final ClusterSettings settings;
  private final PostHandle post;
  private final FanOut fanOut;
  private final TrackArchive archive;
  private final Function<ReadKind, Executor> readers;

  HistoryEndpoints(
      ClusterSettings settings,
      PostHandle post,
      FanOut fanOut,
      TrackArchive archive,
      Function<ReadKind, Executor> readers) {
    this.settings = settings;
    this.post = post;
    this.fanOut = fanOut;
    this.archive = archive;
    this.readers = readers;
  }

  List<Route> getRoutes() {
    return List.of(
        new Route(
            HttpMethod.GET,
            PATH,
            Permission.READ_PICTURE,
            exchange -> listVersions(exchange, null)),
        new Route(
            HttpMethod.GET,
            PATH + "/{id}",
            Permission.READ_PICTURE,
            exchange ->
                listVersions(
                    exchange,
                    ReportFields.checkTrackId(exchange.getPath().substring(PATH.length() + 1)))));
  }

  /** Answers a read of the picture whose parameter {@link #AT} has a value. */
  void listPastTracks(
      Exchange exchange, Parameters parameters, StreamEncoder encoder, String mediaType) {
    TrackFilter filter = FilterParser.parseFilter(parameters, settings.precision());
    long atMillis = parseTime(parameters, AT, 0);
    long nowMillis = post.getClusterTimeMillis();
    if (atMillis > nowMillis + ClusterSettings.MAX_FUTURE_MILLIS) {
      throw ProblemException.createBadRequest(
          "at " + atMillis + " is after the cluster time " + nowMillis);
    }
    runReader(
        exchange,
        ReadKind.PICTURE,
        unused -> {
          long timeMillis = Math.min(atMillis, post.getClusterTimeMillis());
          List<TrackState> tracks =
              archive
                  .createReader(timeMillis)
                  .readPicture(timeMillis)
                  .orElseThrow(
                      () ->
                          new ProblemException(
                              HttpResponseStatus.NOT_FOUND,
                              "this post has no history at " + atMillis + "; another may have it"));
          EncodingContext context =
              new EncodingContext(settings, post.getStatus(), timeMillis, false);
          BlockingResponse.sendBody(
              exchange.startStream(mediaType),
              response -> {
                for (TrackState track : tracks) {
                  if (filter.matches(track)) {
                    encoder.encodeUpdate(
                        new Step(0, track, 0, null), context, response.getOutput());
                  }
                }
                encoder.encodeSynced(context, response.getOutput());
              });
        });
  }

  private void listVersions(Exchange exchange, @Nullable String trackId) {
    Parameters parameters = exchange.getParameters(PARAMETER_NAMES);
    TrackFilter filter = FilterParser.parseFilter(parameters, settings.precision());
    long sinceMillis = parseTime(parameters, "since", 0);
    long untilMillis = parseTime(parameters, "until", MAX_TIME_MILLIS);
    if (sinceMillis > untilMillis) {
      throw ProblemException.createBadRequest(
          "since " + sinceMillis + " is after until " + untilMillis);
    }
    exchange.selectMediaType(MediaTypes.NDJSON);
    runReader(
        exchange,
        trackId == null ? ReadKind.EXPORT : ReadKind.TRACK,
        unused ->
            sendVersions(
                exchange,
                trackId,
                filter,
                new Period(sinceMillis, Math.min(untilMillis, post.getClusterTimeMillis()))));
  }

  /** The reader must see every version that was saved before the request. */
  private void runReader(Exchange exchange, ReadKind kind, Route.Handler handler) {
    exchange.continueWhenDone(
        fanOut.awaitCycle(), unused -> exchange.runHandlerOn(readers.apply(kind), handler));
  }

  private void sendVersions(
      Exchange exchange, @Nullable String trackId, TrackFilter filter, Period period) {
    ArchiveReader reader =
        archive.createReader(period.untilMillis()).excludeDamage(trackId, period);
    List<Period> gaps = reader.findGaps(period);
    if (!gaps.isEmpty()) {
      exchange.getResponseHeaders().set(GAPS_HEADER, formatGaps(gaps));
    }
    PostStatus status = post.getStatus();
    BlockingResponse.sendBody(
        exchange.startStream(MediaTypes.NDJSON),
        response ->
            reader.readVersions(
                trackId,
                period,
                (step, shownAtMillis, isAfterGap) -> {
                  // Each version checks the connection, also one that the filter rejects.
                  OutputBuffer output = response.getOutput();
                  if (filter.matches(step.track().withDropped(false))) {
                    writeVersion(
                        step,
                        isAfterGap,
                        new EncodingContext(settings, status, shownAtMillis, false),
                        output);
                  }
                }));
  }

  private static void writeVersion(
      Step step, boolean isAfterGap, EncodingContext context, OutputBuffer output) {
    TrackState track = step.track();
    TrackJson.writeMembers(track, context, output.putByte('{'));
    output.putBytes(SHOWN_AT).putInteger(context.nowMillis());
    if (track.dropped()) {
      output.putBytes(DROPPED);
    }
    if (track.isExpired()) {
      output.putBytes(JsonStreamEncoder.EXPIRED);
    }
    if (step.isCompacted()) {
      output.putBytes(JsonStreamEncoder.COMPACTED);
    }
    if (isAfterGap) {
      output.putBytes(AFTER_GAP);
    }
    output.putByte('}').putByte('\n');
  }

  /** The last item covers all gaps beyond the limit. */
  private static String formatGaps(List<Period> gaps) {
    List<Period> items = new ArrayList<>(gaps.subList(0, Math.min(gaps.size(), MAX_GAP_COUNT)));
    Period lastItem = items.remove(items.size() - 1);
    items.add(new Period(lastItem.sinceMillis(), gaps.get(gaps.size() - 1).untilMillis()));
    return items.stream()
        .map(gap -> gap.sinceMillis() + "-" + gap.untilMillis())
        .collect(Collectors.joining(","));
  }

  private static long parseTime(Parameters parameters, String name, long defaultMillis) {
    String text = parameters.findValue(name);
    if (text == null) {
      return defaultMillis;
    }
    long millis =
        text.matches("[0-9]{1,19}")
            ? new BigInteger(text).min(BigInteger.valueOf(MAX_TIME_MILLIS)).longValueExact()
            : UtcTimes.parseMillis(text).orElse(-1);
    if (millis < 0) {
      throw new InvalidReportException(
          name, text, "is neither Unix milliseconds nor a time such as 2027-01-15T08:00:00Z");
    }
    return millis;
  }
}
