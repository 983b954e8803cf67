package org.trackpicture.server.api;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.access.Permission;
import org.trackpicture.server.fanout.EncodingContext;
import org.trackpicture.server.fanout.FanOut;
import org.trackpicture.server.fanout.LocalContact;
import org.trackpicture.server.fanout.LocalContacts;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.fanout.StreamEncoder;
import org.trackpicture.server.fanout.SubscriptionRequest;
import org.trackpicture.server.fanout.SubscriptionRequest.Mode;
import org.trackpicture.server.metrics.AlarmMonitor;
import org.trackpicture.server.post.PostHandle;
import org.trackpicture.server.report.ReportFields;

/** Reads of the picture: one track, a snapshot, a stream, or the local contacts. */
final class PictureEndpoints {
  static final String TRACK_PATH_PREFIX = "/v1/tracks/";
  private static final String WITHHELD_HEADER = "Trackpicture-Withheld-Shards";
  private static final String UNREACHABLE_HEADER = "Trackpicture-Unreachable-Shards";
  private static final byte[] CONTACTS_START = OutputBuffer.encodeText("{\"contacts\":[");
  private static final byte[] CONTACTS_END = OutputBuffer.encodeText("],\"evicted_count\":");
  private static final int BYTES_PER_CONTACT = 256;

  /** A post that reaches its peers catches up sooner, and until then clients try another post. */
  private static final long STORED_PICTURE_DELAY_MILLIS = 10_000;

  private static final String STATE_HEADER = "Trackpicture-State";
  private static final String LAG_HEADER = "Trackpicture-Lag-Ms";
  static final List<String> STATE_HEADERS = List.of(STATE_HEADER, LAG_HEADER, UNREACHABLE_HEADER);

  private static final String ALLOW_STALE = "allow_stale";
  private static final List<String> PARAMETER_NAMES =
      Stream.concat(
              FilterParser.PARAMETER_NAMES.stream(), Stream.of(ALLOW_STALE, "priority", "local"))
          .toList();
  private static final List<String> LIST_PARAMETER_NAMES =
      Stream.concat(PARAMETER_NAMES.stream(), Stream.of(HistoryEndpoints.AT)).toList();
  private static final List<String> CONTACT_PARAMETER_NAMES =
      Stream.concat(FilterParser.PARAMETER_NAMES.stream(), Stream.of("known")).toList();

  private final ClusterSettings settings;
  private final PostHandle post;
  private final FanOut fanOut;
  private final StreamEncoder ndjsonEncoder;
  private final StreamEncoder eventEncoder;
  private final Map<Subprotocol, StreamEncoder> binaryEncoders = new EnumMap<>(Subprotocol.class);
  private final ServerLimits limits;
  private final HistoryEndpoints history;

  PictureEndpoints(
      ClusterSettings settings,
      PostHandle post,
      FanOut fanOut,
      StatusDocument statusDocument,
      ServerLimits limits,
      HistoryEndpoints history) {
    this.history = history;
    this.limits = limits;
    this.settings = settings;
    this.post = post;
    this.fanOut = fanOut;
    StreamMessages messages = new StreamMessages(statusDocument);
    ndjsonEncoder = new JsonStreamEncoder("", "\n", messages);
    eventEncoder = new JsonStreamEncoder("data: ", "\n\n", messages);
    for (Subprotocol subprotocol : Subprotocol.values()) {
      binaryEncoders.put(subprotocol, new BinaryStreamEncoder(messages, subprotocol));
    }
  }

  static String getTrackId(Exchange exchange) {
    return ReportFields.checkTrackId(exchange.getPath().substring(TRACK_PATH_PREFIX.length()));
  }

  static Mode getStreamMode(boolean priority) {
    return priority ? Mode.PRIORITY_STREAM : Mode.STREAM;
  }

  List<Route> getRoutes() {
    return List.of(
        createRoute("/v1/tracks", this::listTracks),
        createRoute(TRACK_PATH_PREFIX + "{id}", this::getTrack),
        createRoute("/v1/stream", this::openStream),
        createRoute("/v1/local-contacts", this::listLocalContacts));
  }

  /** Every answer of the route, also a problem, says how current the picture is. */
  private Route createRoute(String path, Route.Handler handler) {
    return new Route(
        HttpMethod.GET,
        path,
        Permission.READ_PICTURE,
        exchange -> {
          PostStatus status = post.getStatus();
          List<Integer> unreachableShards = AlarmMonitor.getUnreachableShards(status);
          long lagMillis =
              unreachableShards.stream()
                  .mapToLong(shard -> status.picture().shards().get(shard).lagMillis())
                  .reduce(status.picture().lagMillis(), Math::max);
          exchange
              .getResponseHeaders()
              .set(STATE_HEADER, ReportFields.getPublicName(status.state()))
              .set(LAG_HEADER, lagMillis);
          setShardsHeader(exchange, UNREACHABLE_HEADER, unreachableShards);
          handler.handleRequest(exchange);
        });
  }

  private static void setShardsHeader(Exchange exchange, String name, List<Integer> shards) {
    if (!shards.isEmpty()) {
      exchange
          .getResponseHeaders()
          .set(name, shards.stream().map(String::valueOf).collect(Collectors.joining(",")));
    }
  }

  private void listTracks(Exchange exchange) {
    Parameters parameters = exchange.getParameters(LIST_PARAMETER_NAMES);
    String mediaType =
        exchange.selectMediaType(
            MediaTypes.NDJSON, MediaTypes.GEOJSON, MediaTypes.JSON, MediaTypes.CSV);
    StreamEncoder encoder =
        switch (mediaType) {
          case MediaTypes.GEOJSON -> JsonArrayEncoder.createForGeoJson();
          case MediaTypes.JSON -> JsonArrayEncoder.createForTracks();
          case MediaTypes.CSV -> new CsvEncoder();
          default -> (step, context, output) -> writeTrackLine(step.track(), context, output);
        };
    if (parameters.findValue(HistoryEndpoints.AT) != null) {
      history.listPastTracks(exchange, parameters, encoder, mediaType);
      return;
    }
    SubscriptionRequest request = createRequest(exchange, parameters, Mode.SNAPSHOT);
    Set<Integer> withheldShards = Set.copyOf(AlarmMonitor.getWithheldShards(post.getStatus()));
    if (request.unconfirmed()
        || withheldShards.isEmpty()
        || !parameters.getBoolean(ALLOW_STALE, false)) {
      openSubscription(exchange, request, encoder, mediaType);
      return;
    }
    exchange.continueWhenDone(
        fanOut.findStoredTracks(withheldShards, request.filter()),
        tracks -> {
          exchange.getReservation().growTo((long) tracks.size() * BYTES_PER_CONTACT);
          openSubscription(
              exchange,
              request,
              new WithheldTracksEncoder(encoder, withheldShards, tracks),
              mediaType);
        });
  }

  private void listLocalContacts(Exchange exchange) {
    Parameters parameters = exchange.getParameters(CONTACT_PARAMETER_NAMES);
    TrackFilter filter = FilterParser.parseFilter(parameters, settings.precision());
    boolean includesKnown = parameters.getBoolean("known", false);
    exchange.selectMediaType(MediaTypes.JSON);
    LocalContacts contacts = fanOut.getLocalContacts();
    List<LocalContact> matches =
        contacts.getContacts().stream()
            .filter(
                contact -> (includesKnown || !contact.isKnown()) && filter.matches(contact.state()))
            .toList();
    exchange.getReservation().growTo((long) matches.size() * BYTES_PER_CONTACT);
    EncodingContext context =
        new EncodingContext(settings, post.getStatus(), post.getClusterTimeMillis(), false);
    OutputBuffer output = new OutputBuffer().putBytes(CONTACTS_START);
    for (LocalContact contact : matches) {
      if (output.getLength() > CONTACTS_START.length) {
        output.putByte(',');
      }
      TrackJson.writeContactMembers(contact, context, output.putByte('{'));
      output.putByte('}');
    }
    output.putBytes(CONTACTS_END).putInteger(contacts.getEvictedCount()).putByte('}').putByte('\n');
    exchange.sendResponse(HttpResponseStatus.OK, MediaTypes.JSON, output.copyToByteBuf());
  }

  private void openStream(Exchange exchange) {
    Parameters parameters = exchange.getParameters(PARAMETER_NAMES);
    SubscriptionRequest request =
        createRequest(exchange, parameters, getStreamMode(parameters.getBoolean("priority", true)));
    limits.admitStream(exchange);
    if (exchange
        .getRequest()
        .headers()
        .containsValue(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET, true)) {
      Subprotocol subprotocol = Subprotocol.selectVersion(exchange.getRequest().headers());
      StreamEncoder binaryEncoder = Objects.requireNonNull(binaryEncoders.get(subprotocol));
      WebSocketStream.upgradeConnection(
          exchange,
          subprotocol,
          settings.precision(),
          sink -> fanOut.openSubscription(request, binaryEncoder, sink));
    } else if (exchange
        .selectMediaType(MediaTypes.NDJSON, MediaTypes.EVENT_STREAM)
        .equals(MediaTypes.EVENT_STREAM)) {
      openSubscription(exchange, request, eventEncoder, MediaTypes.EVENT_STREAM);
    } else {
      openSubscription(exchange, request, ndjsonEncoder, MediaTypes.NDJSON);
    }
  }

  private void getTrack(Exchange exchange) {
    String trackId = getTrackId(exchange);
    PostStatus status = post.getStatus();
    Parameters parameters = exchange.getParameters(PARAMETER_NAMES);
    String mediaType =
        exchange.selectMediaType(MediaTypes.JSON, MediaTypes.GEOJSON, MediaTypes.CSV);
    boolean isRecovering = isUnconfirmed(status, parameters);
    int shard = settings.shardMap().getShard(trackId);
    boolean isWithheld = !isRecovering && status.picture().shards().get(shard).withheld();
    if (isWithheld && !parameters.getBoolean(ALLOW_STALE, false)) {
      throw createWithheldProblem(trackId, shard);
    }
    boolean unconfirmed = isRecovering || isWithheld;
    exchange.continueWhenDone(
        fanOut.findTrack(trackId, unconfirmed),
        found -> {
          TrackState track =
              found.orElseThrow(
                  () ->
                      isWithheld
                          ? createWithheldProblem(trackId, shard)
                          : new ProblemException(
                              HttpResponseStatus.NOT_FOUND, "the picture has no track " + trackId));
          EncodingContext context =
              new EncodingContext(
                  settings, post.getStatus(), post.getClusterTimeMillis(), unconfirmed);
          OutputBuffer output = new OutputBuffer();
          switch (mediaType) {
            case MediaTypes.GEOJSON -> TrackJson.writeFeature(track, context, output);
            case MediaTypes.CSV -> new CsvEncoder().writeTrack(track, context, output);
            default -> writeTrackLine(track, context, output);
          }
          exchange.sendResponse(HttpResponseStatus.OK, mediaType, output.copyToByteBuf());
        });
  }

  private static ProblemException createWithheldProblem(String trackId, int shard) {
    return new ProblemException(
        HttpResponseStatus.SERVICE_UNAVAILABLE,
        "track "
            + trackId
            + " is in shard "
            + shard
            + ", which has not caught up since the post started");
  }

  private SubscriptionRequest createRequest(Exchange exchange, Parameters parameters, Mode mode) {
    TrackFilter filter = FilterParser.parseFilter(parameters, settings.precision());
    PostStatus status = post.getStatus();
    boolean unconfirmed = isUnconfirmed(status, parameters);
    if (!unconfirmed) {
      setShardsHeader(exchange, WITHHELD_HEADER, AlarmMonitor.getWithheldShards(status));
    }
    return new SubscriptionRequest(
        filter,
        mode,
        unconfirmed,
        mode != Mode.SNAPSHOT && parameters.getBoolean("local", false),
        mode != Mode.SNAPSHOT && !unconfirmed && parameters.getBoolean(ALLOW_STALE, false));
  }

  private void openSubscription(
      Exchange exchange, SubscriptionRequest request, StreamEncoder encoder, String mediaType) {
    exchange.setSubscription(
        fanOut.openSubscription(request, encoder, exchange.startStream(mediaType)));
  }

  /**
   * Returns whether the stored picture must be served, or refuses if the caller does not allow it.
   */
  private static boolean isUnconfirmed(PostStatus status, Parameters parameters) {
    boolean recovering = status.state() == PostStatus.State.RECOVERING;
    boolean isAllowedByDefault =
        status.hasLastShownPicture()
            && status.clusterTimeMillis() - status.stateSinceMillis()
                >= STORED_PICTURE_DELAY_MILLIS;
    if (!parameters.getBoolean(ALLOW_STALE, isAllowedByDefault) && recovering) {
      throw new ProblemException(
          HttpResponseStatus.SERVICE_UNAVAILABLE,
          "the post has not caught up since it started; allow_stale=true serves its stored picture");
    }
    return recovering;
  }

  private static void writeTrackLine(
      TrackState track, EncodingContext context, OutputBuffer output) {
    TrackJson.writeObject(track, context, output);
    output.putByte('\n');
  }
}
