package org.trackpicture.server.api;

import static org.trackpicture.server.fanout.OutputBuffer.encodeText;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.math.BigInteger;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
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
import org.trackpicture.server.post.SpareHeap;
import org.trackpicture.server.report.InvalidReportException;
import org.trackpicture.server.report.ReportFields;

/** Reads of the track history: the versions of a period, and the picture at a time. */
final class HistoryEndpoints {
  /** Each kind has its own threads, of which only {@code activeCount} decode at a time. */
  enum ReadKind {
    TRACK(4),
    PICTURE(2),
    EXPORT(2);

    /** A read keeps its thread until the client has taken the response. */
    static final int MAX_READ_COUNT = 64;

    final int activeCount;

    ReadKind(int activeCount) {
      this.activeCount = activeCount;
    }
  }

  static final String AT = "at";

  private static final String PATH = "/v1/history";
  private static final String GAPS_HEADER = "Trackpicture-History-Gaps";
  private static final String CUT_OFF_HEADER = "Trackpicture-Cut-Off";
  private static final long MAX_TIME_MILLIS = Long.MAX_VALUE;
  private static final int MAX_GAP_COUNT = 100;
  private static final List<String> PARAMETER_NAMES =
      Stream.concat(FilterParser.PARAMETER_NAMES.stream(), Stream.of("since", "until")).toList();
  private static final byte[] SHOWN_AT = encodeText(",\"shown_at\":");
  private static final byte[] DROPPED = encodeText(",\"dropped\":true");
  private static final byte[] AFTER_GAP = encodeText(",\"after_gap\":true");
  private static final byte[] LEAVE = encodeText(",\"leave\":true");

  private interface Query {
    /** {@code untilMillis} is no later than the present. */
    void writeBody(ArchiveReader reader, long untilMillis, BlockingResponse response);
  }

  private final ClusterSettings settings;
  private final PostHandle post;
  private final FanOut fanOut;
  private final TrackArchive archive;
  private final SpareHeap spareHeap;
  private final Function<ReadKind, Executor> readers;
  private final Map<ReadKind, Semaphore> permitsByKind = new EnumMap<>(ReadKind.class);

  HistoryEndpoints(
      ClusterSettings settings,
      PostHandle post,
      FanOut fanOut,
      TrackArchive archive,
      SpareHeap spareHeap,
      Function<ReadKind, Executor> readers) {
    this.settings = settings;
    this.post = post;
    this.fanOut = fanOut;
    this.archive = archive;
    this.spareHeap = spareHeap;
    this.readers = readers;
    for (ReadKind kind : ReadKind.values()) {
      permitsByKind.put(kind, new Semaphore(kind.activeCount, true));
    }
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
    // These headers describe the present.
    PictureEndpoints.STATE_HEADERS.forEach(exchange.getResponseHeaders()::remove);
    if (archive.getOutages().containsTime(Math.min(atMillis, nowMillis))) {
      exchange.getResponseHeaders().set(CUT_OFF_HEADER, true);
    }
    runReader(
        exchange,
        ReadKind.PICTURE,
        mediaType,
        atMillis,
        (reader, timeMillis, response) -> {
          EncodingContext context =
              new EncodingContext(settings, post.getStatus(), timeMillis, false);
          Consumer<TrackState> writeTrack =
              track -> {
                OutputBuffer output = response.getOutput();
                if (filter.matches(track)) {
                  encoder.encodeUpdate(new Step(0, track, 0, null), context, output);
                }
              };
          if (!reader.readPicture(timeMillis, writeTrack)) {
            throw new ProblemException(
                HttpResponseStatus.NOT_FOUND,
                "this post has no history at " + atMillis + "; another may have it");
          }
          encoder.encodeSynced(context, response.getOutput());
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
        MediaTypes.NDJSON,
        untilMillis,
        (reader, timeMillis, response) -> {
          Period period = new Period(sinceMillis, timeMillis);
          ArchiveReader intactReader = reader.excludeDamage(trackId, period);
          List<Period> gaps = intactReader.findGaps(period);
          if (!gaps.isEmpty()) {
            exchange.getResponseHeaders().set(GAPS_HEADER, formatGaps(gaps));
          }
          intactReader.readVersions(trackId, period, createVersionWriter(filter, response));
        });
  }

  /** The reader must see every version that was saved before the request. */
  private void runReader(
      Exchange exchange, ReadKind kind, String mediaType, long untilMillis, Query query) {
    Route.Handler handler =
        unused ->
            BlockingResponse.sendBody(
                () -> exchange.startStream(mediaType),
                Objects.requireNonNull(permitsByKind.get(kind)),
                response -> runQuery(query, untilMillis, response));
    exchange.continueWhenDone(
        fanOut.awaitCycle(), unused -> exchange.runHandlerOn(readers.apply(kind), handler));
  }

  private void runQuery(Query query, long untilMillis, BlockingResponse response) {
    long timeMillis = Math.min(untilMillis, post.getClusterTimeMillis());
    try (SpareHeap.Reservation reservation = spareHeap.createReservation()) {
      LongConsumer reserveBytes =
          byteCount -> {
            if (!reservation.tryResize(byteCount)) {
              throw new ProblemException(
                  HttpResponseStatus.SERVICE_UNAVAILABLE,
                  "the picture and other reads leave less than the "
                      + byteCount
                      + " bytes of memory that this read needs; repeat it later, or enlarge the smallest heap");
            }
          };
      query.writeBody(
          archive.createReader(timeMillis).withMemoryCheck(reserveBytes), timeMillis, response);
    } catch (ArchiveReader.IncompleteReadException exception) {
      throw new ProblemException(
          HttpResponseStatus.SERVICE_UNAVAILABLE, exception.getMessage() + "; repeat the request");
    }
  }

  /** The first version that no longer matches is sent too, because it can end an alert. */
  private ArchiveReader.VersionHandler createVersionWriter(
      TrackFilter filter, BlockingResponse response) {
    PostStatus status = post.getStatus();
    return (step, shownAtMillis, isAfterGap) -> {
      // Each version checks the connection, also one that the filter rejects.
      OutputBuffer output = response.getOutput();
      boolean matches = filter.matches(step.track().withDropped(false));
      if (matches || (step.previous() != null && filter.matches(step.previous()))) {
        EncodingContext context = new EncodingContext(settings, status, shownAtMillis, false);
        writeVersion(step, isAfterGap, context, output);
        if (!matches && !step.track().dropped()) {
          output.putBytes(LEAVE);
        }
        output.putByte('}').putByte('\n');
      }
    };
  }

  private static void writeVersion(
      Step step, boolean isAfterGap, EncodingContext context, OutputBuffer output) {
    TrackState track = step.track();
    TrackJson.writeMembers(track, context, output.putByte('{'));
    output.putBytes(SHOWN_AT).putInteger(context.nowMillis());
    if (track.dropped()) {
      output.putBytes(DROPPED);
    }
    // The cause of an end in a gap is not recorded.
    if (track.isExpired() && !isAfterGap) {
      output.putBytes(JsonStreamEncoder.EXPIRED);
    }
    if (step.isCompacted()) {
      output.putBytes(JsonStreamEncoder.COMPACTED);
    }
    if (isAfterGap) {
      output.putBytes(AFTER_GAP);
    }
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
    if (text.matches("[0-9]{1,19}")) {
      return new BigInteger(text).min(BigInteger.valueOf(MAX_TIME_MILLIS)).longValueExact();
    }
    try {
      // A query turns the unescaped plus sign of an offset into a space.
      String time = text.replaceFirst(" (?=\\d\\d:\\d\\d$)", "+").replace(' ', 'T');
      return Math.max(0, OffsetDateTime.parse(time).toInstant().toEpochMilli());
    } catch (DateTimeParseException | ArithmeticException exception) {
      throw new InvalidReportException(
          name, text, "is neither Unix milliseconds nor a time such as 2027-01-15T08:00:00Z");
    }
  }
}
