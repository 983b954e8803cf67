package org.trackpicture.server.feed;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trackpicture.core.wire.RecordCodec;
import org.trackpicture.server.report.InvalidReportException;

/** Decodes the ASTERIX data blocks of CAT021, CAT034, CAT048 and CAT062. */
public final class AsterixDecoder implements FrameDecoder {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  /** A sensor's time of day can run a little past midnight. A later one is a placeholder. */
  private static final long MAX_TIME_OF_DAY_MILLIS = DAY_MILLIS + Duration.ofHours(1).toMillis();

  /** A radar states its position once in each revolution of its antenna. */
  private static final long SITE_TIMEOUT_MILLIS = 15_000;

  private static final int MAX_WAITING_COUNT = 4_096;

  /** A radar's target that waits for the radar's position. */
  private record WaitingRecord(String sensorName, AsterixRecord record, long receivedAtMillis) {}

  private final Map<String, RadarSite> sitesByName;
  private final Deque<WaitingRecord> waitingRecords = new ArrayDeque<>();
  private final AsterixTracks tracks = new AsterixTracks();
  private final AsterixAdsbReports adsbReports = new AsterixAdsbReports();
  private boolean hasReceiptTimes = true;
  private long lastTimeMillis;

  /** A position that a radar states replaces the one in {@code sitesByName}. */
  public AsterixDecoder(Map<String, RadarSite> sitesByName) {
    this.sitesByName = new HashMap<>(sitesByName);
  }

  /** Returns whether {@code categoryNumber} is that of a category that is read. */
  public static boolean readsCategory(int categoryNumber) {
    return AsterixCategory.findCategory(categoryNumber) != null;
  }

  /** Returns whether {@code block} is of a category that is read, and has only whole records. */
  public static boolean isReadableBlock(byte[] block) {
    AsterixCategory category = AsterixCategory.findCategory(Byte.toUnsignedInt(block[0]));
    try {
      return category != null && !AsterixRecord.parseBlock(block, category).isEmpty();
    } catch (InvalidReportException exception) {
      return false;
    }
  }

  /** Declares that the times of the frames only select a date, so that none causes a timeout. */
  public void disableTimeouts() {
    hasReceiptTimes = false;
  }

  /** Returns the time of the last dated target, or 0 before the first. */
  public long getLastTimeMillis() {
    return lastTimeMillis;
  }

  /**
   * A record states only its time of day, and gets the date nearest to {@code receivedAtMillis}.
   */
  @Override
  public void decodeFrame(ByteBuf frame, String source, long receivedAtMillis, FeedSink sink) {
    int offset = frame.readerIndex();
    do {
      int remainingCount = frame.writerIndex() - offset;
      int length =
          remainingCount < AsterixRecord.BLOCK_HEADER_BYTES
              ? 0
              : frame.getUnsignedShort(offset + 1);
      if (length < AsterixRecord.BLOCK_HEADER_BYTES || length > remainingCount) {
        sink.onInvalid(
            "the block at byte %d states a length of %d bytes, but %d remain"
                .formatted(offset - frame.readerIndex(), length, remainingCount));
        return;
      }
      decodeBlock(ByteBufUtil.getBytes(frame, offset, length), receivedAtMillis, sink);
      offset += length;
    } while (!isPadding(frame, offset));
  }

  @Override
  public void finishInput(FeedSink sink) {
    discardWaitingRecords(Long.MAX_VALUE, sink);
  }

  @Override
  public Record copyState(long minTimeMillis) {
    return tracks.copyState(minTimeMillis);
  }

  @Override
  public void restoreState(byte[] bytes) {
    tracks.restoreState(RecordCodec.decode(bytes, AsterixTracks.StoredState.class));
  }

  private static boolean isPadding(ByteBuf frame, int offset) {
    return frame.forEachByte(offset, frame.writerIndex() - offset, value -> value == 0) < 0;
  }

  private void decodeBlock(byte[] block, long receivedAtMillis, FeedSink sink) {
    AsterixCategory category = AsterixCategory.findCategory(Byte.toUnsignedInt(block[0]));
    List<AsterixRecord> records;
    try {
      records = category == null ? List.of() : AsterixRecord.parseBlock(block, category);
    } catch (InvalidReportException exception) {
      sink.onInvalid("CAT0%d: %s".formatted(block[0], exception.getMessage()));
      return;
    }
    if (category == null || records.isEmpty()) {
      sink.onEvent("ignored");
      return;
    }
    for (AsterixRecord record : records) {
      sink.onEvent("received");
      AsterixCategory.Item sourceItem = category.items.get(0);
      String sensorName =
          record.readCode(sourceItem, 0, 8) + ":" + record.readCode(sourceItem, 8, 8);
      switch (category) {
        case ADS_B ->
            reportTarget(
                sensorName, adsbReports.readTarget(sensorName, record), receivedAtMillis, sink);
        case SYSTEM_TRACK ->
            reportTarget(
                sensorName, AsterixSystemTracks.readTarget(record), receivedAtMillis, sink);
        case RADAR_TARGET ->
            decodeRadarTarget(new WaitingRecord(sensorName, record, receivedAtMillis), sink);
        case RADAR_SERVICE -> decodeRadarService(sensorName, record, sink);
      }
    }
    discardWaitingRecords(hasReceiptTimes ? receivedAtMillis - SITE_TIMEOUT_MILLIS : 0, sink);
  }

  private void decodeRadarTarget(WaitingRecord waiting, FeedSink sink) {
    RadarSite site = sitesByName.get(waiting.sensorName());
    if (site == null) {
      waitingRecords.add(waiting);
    } else {
      reportTarget(
          waiting.sensorName(),
          AsterixRadarReports.readTarget(waiting.record(), site),
          waiting.receivedAtMillis(),
          sink);
    }
  }

  private void decodeRadarService(String sensorName, AsterixRecord record, FeedSink sink) {
    RadarSite site = AsterixRadarReports.readSite(record);
    if (site != null && sitesByName.put(sensorName, site) == null) {
      for (int count = waitingRecords.size(); count > 0; count--) {
        decodeRadarTarget(waitingRecords.remove(), sink);
      }
    }
  }

  private void discardWaitingRecords(long minReceiptMillis, FeedSink sink) {
    while (waitingRecords.size() > MAX_WAITING_COUNT
        || (!waitingRecords.isEmpty()
            && waitingRecords.element().receivedAtMillis() < minReceiptMillis)) {
      String sensorName = waitingRecords.remove().sensorName();
      sink.onInvalid(
          "radar "
              + sensorName
              + " has not stated its position in CAT034; add '"
              + sensorName
              + "=LAT,LON,HEIGHT_M' to radars (--radar)");
    }
  }

  private void reportTarget(
      String sensorName, AsterixTarget target, long receivedAtMillis, FeedSink sink) {
    if (target.isSpurious) {
      sink.onEvent("ignored");
      return;
    }
    boolean isDated = target.timeOfDayMillis < MAX_TIME_OF_DAY_MILLIS;
    long timeMillis = receivedAtMillis;
    if (isDated) {
      timeMillis +=
          Math.floorMod(
                  Math.round(target.timeOfDayMillis) - receivedAtMillis + DAY_MILLIS / 2,
                  DAY_MILLIS)
              - DAY_MILLIS / 2;
      // A recorder without a clock starts at 1970.
      timeMillis += timeMillis < 0 ? DAY_MILLIS : 0;
      lastTimeMillis = timeMillis;
    }
    try {
      sink.onSensor(sensorName);
      tracks.reportTarget(new SensorTarget(sensorName, target, timeMillis, isDated), sink);
    } catch (InvalidReportException exception) {
      sink.onInvalid("sensor " + sensorName + ": " + exception.getMessage());
    }
  }
}
