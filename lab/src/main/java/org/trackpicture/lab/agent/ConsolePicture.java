package org.trackpicture.lab.agent;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.lab.cluster.LabJson;
import org.trackpicture.lab.history.ConsoleLog;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.HistoryHeader;
import org.trackpicture.lab.history.IdentityCodes;
import org.trackpicture.lab.history.Limits;
import org.trackpicture.lab.history.ShownUpdate;
import org.trackpicture.lab.history.ViolationKind;
import org.trackpicture.server.api.StreamRecords;

/**
 * One console's picture, which outlives its connections. It decodes the WebSocket stream's records,
 * checks each against the picture, and adds it to the history. Not thread-safe.
 */
public final class ConsolePicture {
  /** A status's lag applies at its {@code time}, which may precede its arrival by this much. */
  private static final long MAX_STATUS_AGE_MILLIS = 2_000;

  private static final int OBSERVATION_BYTES = 28;
  private static final int MOVE_RECORD_BYTES = 1 + Integer.BYTES + OBSERVATION_BYTES;
  private static final int PREFETCH_RECORD_COUNT = 64;
  private static final int TEXT_COUNT = 3;
  private static final double DEGREES_PER_UNIT = 1e-7;
  private static final Set<String> NOT_UPDATED_ALARMS =
      Set.of("pair_unreachable", "shards_withheld");

  private final HistoryHeader.ConsoleInfo info;
  private final ConsoleFilter filter;
  private final Recorder recorder;
  private final @Nullable ConsoleLog log;
  private final ShownTracks tracks = new ShownTracks();
  private int nowMillis;
  private long updateCount;

  /** Keeps the compiler from removing the reads of {@link #prefetchMoves}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedSum;

  private boolean synced;
  private int lastCurrentStatusMillis = Integer.MIN_VALUE;

  public ConsolePicture(HistoryHeader.ConsoleInfo info, ConsoleFilter filter, Recorder recorder) {
    this.info = info;
    this.filter = filter;
    this.recorder = recorder;
    log = info.measured() ? recorder.writer.createConsoleLog(info.index()) : null;
  }

  /** Call it before the first message of each connection. */
  public void beginStream() {
    tracks.releaseHandles();
    synced = false;
  }

  /** Returns false if {@code message} is malformed; the connection is then useless. */
  public boolean applyMessage(ByteBuf message, int receivedMillis) {
    nowMillis = receivedMillis;
    ByteBuffer input = message.nioBuffer().order(ByteOrder.LITTLE_ENDIAN);
    try {
      int prefetchedPosition = 0;
      while (input.hasRemaining()) {
        if (input.position() >= prefetchedPosition) {
          prefetchedPosition = prefetchMoves(input);
        }
        applyRecord(input);
      }
      return true;
    } catch (IOException
        | BufferUnderflowException
        | IndexOutOfBoundsException
        | IllegalArgumentException exception) {
      recorder.writer.addViolation(
          nowMillis,
          ViolationKind.MALFORMED_RESPONSE,
          () -> info.describe(recorder.run) + ": " + exception);
      return false;
    }
  }

  boolean isSynced() {
    return synced;
  }

  /** Returns when the post last said that it is connected and less than 2 s behind. */
  int getLastCurrentStatusMillis() {
    return lastCurrentStatusMillis;
  }

  public void flushLog() {
    if (log != null) {
      log.flushLog();
    }
  }

  /** Makes this picture's versions known to the agent's other consoles. */
  public void publishVersions() {
    tracks.forEachTrack(ShownTrack::publishVersion);
  }

  /** Compares the picture with the saved versions, and with those that consoles have published. */
  public Event.ConsoleSummary createSummary(int atMillis) {
    ShownTracks.Comparison comparison = tracks.compareWith(recorder.getTracks(), filter);
    return new Event.ConsoleSummary(
        atMillis, info.index(), updateCount, comparison.trackShare(), comparison.difference());
  }

  /**
   * Reads the memory that the next moves need. Their cache misses overlap in this short loop, but
   * not while the records are applied. Returns the position after those moves.
   */
  private int prefetchMoves(ByteBuffer input) {
    int position = input.position();
    int endPosition = Math.min(input.limit(), position + PREFETCH_RECORD_COUNT * MOVE_RECORD_BYTES);
    long sum = 0;
    for (;
        position + MOVE_RECORD_BYTES <= endPosition
            && input.get(position) == StreamRecords.MOVE_RECORD;
        position += MOVE_RECORD_BYTES) {
      ShownTrack entry = tracks.findByHandle(input.getInt(position + 1));
      if (entry != null) {
        sum += entry.descriptionHash + entry.attributesHash;
        if (entry.historyIndex >= 0) {
          sum += recorder.recentValues.getFingerprint(entry.historyIndex, entry.version + 1);
        }
      }
    }
    prefetchedSum += sum;
    return position;
  }

  private void applyRecord(ByteBuffer input) throws IOException {
    int type = Byte.toUnsignedInt(input.get());
    switch (type) {
      case StreamRecords.TRACK_RECORD -> applyTrack(input);
      case StreamRecords.MOVE_RECORD -> {
        ShownTrack entry = tracks.getByHandle(input.getInt());
        applyUpdate(entry, entry.version + 1, input, skipBytes(input, OBSERVATION_BYTES));
      }
      case StreamRecords.LEAVE_RECORD, StreamRecords.DROP_RECORD ->
          applyRemoval(input.getInt(), (long) input.getDouble(), type == StreamRecords.DROP_RECORD);
      case StreamRecords.MESSAGE_RECORD ->
          applyJson(LabJson.MAPPER.readTree(readText(input, input.getInt())));
      default -> throw new IllegalArgumentException("unknown record type " + type);
    }
  }

  private void applyTrack(ByteBuffer input) {
    int handle = input.getInt();
    int observationOffset = skipBytes(input, OBSERVATION_BYTES);
    long version = (long) input.getDouble();
    long previousVersion = (long) input.getDouble();
    int epoch = input.getInt();
    skipBytes(input, Short.BYTES);
    byte domain = input.get();
    byte affiliation = input.get();
    boolean compacted = (input.get() & StreamRecords.COMPACTED_FLAG) != 0;
    int textOffset = input.position();
    long descriptionHash = hashTexts(input, domain << Byte.SIZE | affiliation);
    ShownTrack entry = tracks.findByHandle(handle);
    if (entry == null || entry.descriptionHash != descriptionHash) {
      input.position(textOffset);
      entry = tracks.bindHandle(handle, recorder.getTrack(readShortText(input)));
      String label = readShortText(input);
      entry.identityCode = IdentityCodes.encodeIdentity(domain, affiliation, label);
      entry.attributesHash = (label.hashCode() * 31 + domain) * 31 + affiliation;
      entry.ownerIndex = (short) recorder.getPostIndex(readShortText(input));
      entry.domain = domain;
      entry.descriptionHash = descriptionHash;
    }
    checkStep(entry, previousVersion, version, compacted);
    entry.epoch = epoch;
    applyUpdate(entry, version, input, observationOffset);
  }

  private void checkStep(ShownTrack entry, long previousVersion, long version, boolean compacted) {
    long heldVersion = entry.present ? entry.version : 0;
    if (version < entry.version) {
      addViolation(
          ViolationKind.VERSION_WENT_BACK,
          entry,
          "got version " + version + (synced ? "" : " in the initial picture"));
    } else if (version == heldVersion) {
      addViolation(ViolationKind.DUPLICATE_UPDATE, entry, "got that version again");
    } else if (previousVersion != heldVersion) {
      addViolation(
          ViolationKind.UNMARKED_GAP,
          entry,
          "got version "
              + version
              + " with previous_version "
              + previousVersion
              + ", expected "
              + heldVersion);
    } else if (entry.present && !compacted && version != heldVersion + 1) {
      addViolation(
          ViolationKind.UNMARKED_GAP,
          entry,
          "got version " + version + " without the compacted flag");
    }
  }

  private void applyUpdate(ShownTrack entry, long version, ByteBuffer input, int offset) {
    long observedAtMillis = (long) input.getDouble(offset);
    int latitude = input.getInt(offset + 8);
    int longitude = input.getInt(offset + 12);
    // Only the whole history shows whether a separation explains it.
    if (observedAtMillis < entry.observedAtMillis
        && (entry.historyIndex < 0 || recorder.run.objectCount() == 0)) {
      addViolation(
          ViolationKind.OBSERVATION_WENT_BACK,
          entry,
          "got version "
              + version
              + ", observed "
              + (entry.observedAtMillis - observedAtMillis)
              + " ms earlier");
    }
    if (!filter.matches(latitude, longitude, entry.domain)) {
      addViolation(
          ViolationKind.FILTER_MISMATCH,
          entry,
          "got version "
              + version
              + " at "
              + latitude
              + ", "
              + longitude
              + ", outside "
              + info.filter());
    }
    if (entry.historyIndex >= 0) {
      recordUpdate(entry, version, input, offset);
    } else if (log != null) {
      recorder.onUnsampledUpdate(info.postIndex(), entry.track.id, observedAtMillis, nowMillis);
    }
    entry.latitude = latitude;
    entry.longitude = longitude;
    entry.present = true;
    entry.version = version;
    entry.observedAtMillis = observedAtMillis;
    updateCount++;
  }

  private void recordUpdate(ShownTrack entry, long version, ByteBuffer input, int offset) {
    long valueHash = Hashes.mixBits(version + Hashes.mixBits(entry.descriptionHash + entry.epoch));
    valueHash = Hashes.mixBits(valueHash + input.getLong(offset));
    valueHash = Hashes.mixBits(valueHash + input.getLong(offset + 8));
    valueHash = Hashes.mixBits(valueHash + input.getLong(offset + 16));
    valueHash = Hashes.mixBits(valueHash + input.getInt(offset + 24));
    if (recorder.claimValue(entry.historyIndex, version, valueHash)) {
      recorder.writer.addUpdate(entry.historyIndex, describeUpdate(entry, version, input, offset));
    }
    if (log != null) {
      log.addUpdate(entry.historyIndex, entry.version, version, nowMillis);
    }
  }

  private ShownUpdate describeUpdate(ShownTrack entry, long version, ByteBuffer input, int offset) {
    long observedAtMillis = (long) input.getDouble(offset);
    Precision precision = recorder.run.lab().precision();
    Observation observation =
        precision.roundObservation(
            observedAtMillis,
            input.getInt(offset + 8) * DEGREES_PER_UNIT,
            input.getInt(offset + 12) * DEGREES_PER_UNIT,
            input.getFloat(offset + 16),
            input.getFloat(offset + 20),
            input.getFloat(offset + 24));
    return new ShownUpdate(
        version,
        false,
        (int) (observedAtMillis - recorder.run.startMillis()),
        observation,
        entry.identityCode,
        entry.attributesHash,
        entry.epoch,
        entry.ownerIndex,
        info.postIndex(),
        nowMillis);
  }

  private void applyRemoval(int handle, long version, boolean dropped) {
    ShownTrack entry = tracks.getByHandle(handle);
    if (version <= entry.version) {
      addViolation(
          ViolationKind.VERSION_WENT_BACK,
          entry,
          "got a " + (dropped ? "drop" : "leave") + " at version " + version);
    }
    if (dropped) {
      checkUnsampledDrop(entry, version);
      entry.track.raiseNewest(new KnownTrack.Newest(version, true, 0, 0, 0));
      if (entry.historyIndex >= 0
          && recorder.claimValue(entry.historyIndex, version, Hashes.mixBits(version))) {
        recorder.writer.addUpdate(
            entry.historyIndex, ShownUpdate.createDrop(version, info.postIndex(), nowMillis));
      }
    }
    logRemoval(entry, version);
    tracks.releaseHandle(handle);
    entry.version = version;
  }

  /** Only an expiry ends a track that no merge or federate concerns. */
  private void checkUnsampledDrop(ShownTrack entry, long version) {
    long ageMillis = recorder.run.startMillis() + nowMillis - entry.observedAtMillis;
    if (entry.historyIndex < 0
        && recorder.canOnlyExpire(entry.track.id)
        && ageMillis + ClusterSettings.MAX_FUTURE_MILLIS < recorder.run.lab().expiryMillis()) {
      addViolation(
          ViolationKind.UNEXPLAINED_DROP,
          entry,
          "got a drop at version " + version + ", at an age of " + ageMillis + " ms");
    }
  }

  private void applyJson(JsonNode message) {
    String type = message.path("type").asText();
    if (type.equals("synced")) {
      synced = true;
      tracks.forEachTrack(
          entry -> {
            if (!entry.present) {
              logRemoval(entry, 0);
              // An import can leave the exported area during an outage of the agent's only post.
              if (!info.hasFilter()
                  && recorder.isBorderTrack(entry.track.id)
                  && entry.track.getSavedVersion() == 0) {
                entry.track.presumeDropped(entry.version);
              }
            }
          });
    } else if (type.equals("status")) {
      boolean warned =
          !message.path("connected").asBoolean()
              || message.path("backlog").asLong() > 0
              || !message.path("withheld_shards").isEmpty()
              || message
                  .path("alarms")
                  .valueStream()
                  .anyMatch(alarm -> NOT_UPDATED_ALARMS.contains(alarm.path("alarm").asText()));
      long lagMillis =
          message.path(info.hasFilter() && info.priority() ? "watched_lag_ms" : "lag_ms").asLong();
      if (!warned && lagMillis <= Limits.SHOWN_MILLIS) {
        lastCurrentStatusMillis = nowMillis;
      }
      if (log != null) {
        long receivedAtMillis = recorder.run.startMillis() + nowMillis;
        long ageMillis = receivedAtMillis - message.path("time").asLong(receivedAtMillis);
        long statedMillis = lagMillis + Math.max(0, Math.min(MAX_STATUS_AGE_MILLIS, ageMillis));
        recorder.writer.addEvent(
            new Event.StatusShown(nowMillis, info.index(), statedMillis, warned));
      }
    }
  }

  private void logRemoval(ShownTrack entry, long version) {
    if (log != null && entry.historyIndex >= 0) {
      log.addRemoval(entry.historyIndex, version, nowMillis);
    }
  }

  /** Reads a record's id, label and owner. Most full records repeat them, and need no strings. */
  private static long hashTexts(ByteBuffer input, long seed) {
    int position = input.position();
    for (int count = 0; count < TEXT_COUNT; count++) {
      skipBytes(input, Byte.toUnsignedInt(input.get()));
    }
    long hash = Hashes.mixBits(seed);
    for (; position + Long.BYTES < input.position(); position += Long.BYTES) {
      hash = Hashes.mixBits(hash + input.getLong(position));
    }
    for (; position < input.position(); position++) {
      hash = Hashes.mixBits(hash + input.get(position));
    }
    return hash;
  }

  /** Returns the position of the first skipped byte. */
  private static int skipBytes(ByteBuffer input, int byteCount) {
    int position = input.position();
    if (byteCount < 0 || byteCount > input.remaining()) {
      throw new BufferUnderflowException();
    }
    input.position(position + byteCount);
    return position;
  }

  private static String readShortText(ByteBuffer input) {
    return readText(input, Byte.toUnsignedInt(input.get()));
  }

  private static String readText(ByteBuffer input, int byteCount) {
    int position = skipBytes(input, byteCount);
    byte[] bytes = new byte[byteCount];
    input.get(position, bytes);
    return new String(bytes, StandardCharsets.UTF_8);
  }

  private void addViolation(ViolationKind kind, ShownTrack entry, String event) {
    recorder.writer.addViolation(
        nowMillis,
        kind,
        () ->
            info.describe(recorder.run)
                + " had shown "
                + entry.track.id
                + " version "
                + entry.version
                + " (epoch "
                + entry.epoch
                + "), then "
                + event);
  }
}
