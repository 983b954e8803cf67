package org.trackpicture.server.feed;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.EncodingContext;
import org.trackpicture.server.storage.AtomicFiles;

/**
 * The markers that this post's TAK clients can still show although no saved state would end them:
 * alerts, local contacts, and the tracks that have passed a filter. A device keeps them through a
 * disconnection and through the post's restart, so they are stored. Thread-safe.
 */
final class SentMarkers {
  /** The audience of all clients without a filter. */
  static final String UNFILTERED = "";

  static final long STORE_INTERVAL_MILLIS = 1_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(SentMarkers.class);
  private static final int FORMAT_VERSION = 1;

  /** A marker takes at most 512 bytes, so all get 1/64 of the heap. */
  private static final long MAX_MARKER_COUNT =
      Math.min(200_000, Runtime.getRuntime().maxMemory() / 64 / 512);

  /** Alerts have this capacity in addition. */
  private static final int RESERVED_ALERT_COUNT = 4_096;

  /** A device keeps a stale marker for some minutes, and a warning until it is cancelled. */
  private static final long MARKER_RETENTION_MILLIS = 600_000;

  private static final long ALERT_RETENTION_MILLIS = 86_400_000;

  /** A moving track changes its entry at this interval. */
  private static final long RENEWAL_MILLIS = 300_000;

  /** A write waits for one more interval per this count of markers. */
  private static final int MARKERS_PER_WRITE_INTERVAL = 10_000;

  /** {@code audience} is the name of a client with a filter, or {@link #UNFILTERED}. */
  private record Key(String audience, String trackId) {}

  /** {@code source} is that of its type, whose device must keep its own marker. */
  record Marker(CotAlertUids alertUids, String source, long untilMillis) {}

  private final List<Path> files;
  private final Map<Key, Marker> markersByKey = new ConcurrentHashMap<>();
  private final AtomicBoolean hasChanged = new AtomicBoolean();
  private final Set<Path> failingFiles = new HashSet<>();
  private int skippedWriteCount;

  /** Joins the copies in {@code files}. */
  SentMarkers(List<Path> files) {
    this.files = files;
    files.stream().filter(Files::exists).forEach(this::readFile);
  }

  void addMarker(String audience, TrackState track, EncodingContext context) {
    Attributes attributes = track.attributes();
    CotAlertUids alertUids = CotAlertUids.findShown(track);
    long untilMillis =
        attributes.isAlert()
            ? context.nowMillis() + ALERT_RETENTION_MILLIS
            : context.getObservedAtMillis(track) + attributes.getStaleAfterMillis();
    untilMillis = Math.max(untilMillis, attributes.getAlertsValidUntilMillis());
    untilMillis += MARKER_RETENTION_MILLIS;
    Key key = new Key(audience, track.id());
    Marker held = markersByKey.get(key);
    if (held == null
        ? markersByKey.size() < MAX_MARKER_COUNT + (attributes.isAlert() ? RESERVED_ALERT_COUNT : 0)
        : held.untilMillis() < untilMillis || !alertUids.removeUids(held.alertUids()).isEmpty()) {
      joinMarker(
          key, new Marker(alertUids, TakEchoes.getTypeSource(track), untilMillis + RENEWAL_MILLIS));
      hasChanged.set(true);
    }
  }

  @Nullable Marker findMarker(String audience, String trackId) {
    return markersByKey.get(new Key(audience, trackId));
  }

  /** Returns the ids of the markers of {@code audience}, those with alerts first. */
  List<String> listTrackIds(String audience) {
    return markersByKey.entrySet().stream()
        .filter(entry -> entry.getKey().audience().equals(audience))
        .sorted(Comparator.comparing(entry -> entry.getValue().alertUids().isEmpty()))
        .map(entry -> entry.getKey().trackId())
        .toList();
  }

  /** Removes the expired markers, and stores any change. */
  synchronized void storeChanges(long nowMillis) {
    markersByKey.values().removeIf(marker -> marker.untilMillis() < nowMillis);
    if (++skippedWriteCount > markersByKey.size() / MARKERS_PER_WRITE_INTERVAL) {
      skippedWriteCount = 0;
      writeFiles();
    }
  }

  synchronized void writeFiles() {
    if (!hasChanged.getAndSet(false)) {
      return;
    }
    byte[] contents = encodeMarkers();
    for (Path file : files) {
      try {
        AtomicFiles.replaceFile(file, contents);
        failingFiles.remove(file);
      } catch (IOException exception) {
        if (failingFiles.add(file)) {
          LOGGER.warn(
              "cannot write the markers of TAK clients to {}: {}", file, exception.toString());
        }
      }
    }
  }

  private byte[] encodeMarkers() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (DataOutputStream output = new DataOutputStream(bytes)) {
      output.writeByte(FORMAT_VERSION);
      for (Map.Entry<Key, Marker> entry : markersByKey.entrySet()) {
        output.writeUTF(entry.getKey().audience());
        output.writeUTF(entry.getKey().trackId());
        output.writeByte(entry.getValue().alertUids().mask());
        output.writeUTF(entry.getValue().source());
        output.writeLong(entry.getValue().untilMillis());
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return bytes.toByteArray();
  }

  /** A damaged file costs clients their missed deletes, which must not stop the post. */
  private void readFile(Path file) {
    try (DataInputStream input =
        new DataInputStream(new ByteArrayInputStream(Files.readAllBytes(file)))) {
      int version = input.readByte();
      if (version != FORMAT_VERSION) {
        throw new IOException("its format version " + version + " is not " + FORMAT_VERSION);
      }
      while (input.available() > 0) {
        joinMarker(
            new Key(input.readUTF().intern(), input.readUTF()),
            new Marker(
                new CotAlertUids(input.readByte()), input.readUTF().intern(), input.readLong()));
      }
    } catch (IOException exception) {
      LOGGER.warn("cannot read the markers of TAK clients from {}: {}", file, exception.toString());
    }
  }

  private void joinMarker(Key key, Marker marker) {
    markersByKey.merge(
        key,
        marker,
        (held, next) ->
            new Marker(
                held.alertUids().addUids(next.alertUids()),
                next.source(),
                Math.max(held.untilMillis(), next.untilMillis())));
  }
}
