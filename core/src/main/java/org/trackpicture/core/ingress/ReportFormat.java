package org.trackpicture.core.ingress;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.Request.Report;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * Codes a report as its difference from the last one of its track, or for a new track from the last
 * one of any track. The writer assigns each track a slot. An instance either writes or reads.
 */
final class ReportFormat {
  /** A report's first byte is below this value. */
  static final int HEADER_LIMIT = 64;

  private static final int HAS_TRACK_ID = 1;
  private static final int HAS_SOURCE = 2;
  private static final int HAS_DESCRIPTION = 4;
  private static final int HAS_QUALITY = 8;
  private static final int HAS_OFFSET = 16;
  private static final int HAS_RECEIPT = 32;

  /** A slot is reused after this time, so that memory follows the number of active tracks. */
  private static final long IDLE_TIMEOUT_MILLIS = 60_000;

  private record Slot(int index, long writtenMillis) {}

  private final int maxSlotCount;
  private final List<Report> reportsBySlot = new ArrayList<>();

  /** The writer's slots, least recently used first. */
  private final Map<String, Slot> slotsByTrackId = new LinkedHashMap<>(16, 0.75f, true);

  private Report previous =
      new Report("", new Observation(0, 0, 0, 0, 0, 0), "", Description.NONE, Quality.NONE);

  ReportFormat(int maxSlotCount) {
    this.maxSlotCount = maxSlotCount;
  }

  void writeReport(Report report, long nowMillis, ByteWriter writer) {
    Slot slot = slotsByTrackId.get(report.trackId());
    int slotIndex = slot == null ? allocateSlot(nowMillis) : slot.index();
    Report base = slot == null ? previous : reportsBySlot.get(slotIndex);
    int header =
        (slot == null ? HAS_TRACK_ID : 0)
            | (report.source().equals(base.source()) ? 0 : HAS_SOURCE)
            | (report.description().equals(base.description()) ? 0 : HAS_DESCRIPTION)
            | (report.quality().equals(base.quality()) ? 0 : HAS_QUALITY)
            | (report.offsetMillis() == 0 ? 0 : HAS_OFFSET)
            | (report.receipt().equals(base.receipt()) ? 0 : HAS_RECEIPT);
    writer.writeByte(header).writeUnsigned(slotIndex);
    if ((header & HAS_TRACK_ID) != 0) {
      writer.writeString(report.trackId());
    }
    writeDifference(report.observation(), base.observation(), writer);
    if ((header & HAS_SOURCE) != 0) {
      writer.writeString(report.source());
    }
    if ((header & HAS_DESCRIPTION) != 0) {
      report.description().writeTo(writer);
    }
    if ((header & HAS_QUALITY) != 0) {
      report.quality().writeTo(writer);
    }
    if ((header & HAS_OFFSET) != 0) {
      writer.writeByte(report.offsetMillis());
    }
    if ((header & HAS_RECEIPT) != 0) {
      report.receipt().writeTo(writer);
    }
    slotsByTrackId.put(report.trackId(), new Slot(slotIndex, nowMillis));
    storeReport(slotIndex, report);
  }

  Report readReport(int header, ByteReader reader) {
    boolean hasTrackId = (header & HAS_TRACK_ID) != 0;
    int slotIndex = reader.readUnsignedInt();
    int slotLimit = Math.min(maxSlotCount, reportsBySlot.size() + (hasTrackId ? 1 : 0));
    if (slotIndex >= slotLimit) {
      throw new MalformedDataException("slot " + slotIndex + " is not below " + slotLimit);
    }
    Report base = hasTrackId ? previous : reportsBySlot.get(slotIndex);
    Report report =
        new Report(
            hasTrackId ? reader.readString() : base.trackId(),
            readDifference(base.observation(), reader),
            (header & HAS_SOURCE) != 0 ? reader.readString().intern() : base.source(),
            (header & HAS_DESCRIPTION) != 0 ? Description.readFrom(reader) : base.description(),
            (header & HAS_QUALITY) != 0 ? Quality.readFrom(reader) : base.quality(),
            (header & HAS_OFFSET) != 0 ? reader.readByte() : 0,
            (header & HAS_RECEIPT) != 0 ? Receipt.readFrom(reader) : base.receipt());
    storeReport(slotIndex, report);
    return report;
  }

  private int allocateSlot(long nowMillis) {
    Iterator<Slot> slots = slotsByTrackId.values().iterator();
    if (slots.hasNext()) {
      Slot oldest = slots.next();
      if (reportsBySlot.size() == maxSlotCount
          || nowMillis - oldest.writtenMillis() > IDLE_TIMEOUT_MILLIS) {
        slots.remove();
        return oldest.index();
      }
    }
    return reportsBySlot.size();
  }

  private void storeReport(int slotIndex, Report report) {
    previous = report;
    if (slotIndex == reportsBySlot.size()) {
      reportsBySlot.add(report);
    } else {
      reportsBySlot.set(slotIndex, report);
    }
  }

  /** Differences wrap around, so {@link Observation#UNKNOWN} needs no code of its own. */
  private static void writeDifference(Observation value, Observation base, ByteWriter writer) {
    writer
        .writeSigned(value.time() - base.time())
        .writeSigned(value.latitude() - base.latitude())
        .writeSigned(value.longitude() - base.longitude())
        .writeSigned(value.altitude() - base.altitude())
        .writeSigned(value.speed() - base.speed())
        .writeSigned(value.course() - base.course());
  }

  private static Observation readDifference(Observation base, ByteReader reader) {
    return new Observation(
        base.time() + reader.readSigned(),
        base.latitude() + (int) reader.readSigned(),
        base.longitude() + (int) reader.readSigned(),
        base.altitude() + (int) reader.readSigned(),
        base.speed() + (int) reader.readSigned(),
        base.course() + (int) reader.readSigned());
  }
}
