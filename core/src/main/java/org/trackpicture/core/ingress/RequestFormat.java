package org.trackpicture.core.ingress;

import static org.trackpicture.core.wire.MalformedDataException.checkLimit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.MutableObservation;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Request.Report;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.PackedCodec;

/**
 * Codes a report as its difference from the last one of its track, or for a new track from the last
 * one of any track. The writer assigns each track a slot. Other requests have their packed form. An
 * instance either writes or reads.
 */
final class RequestFormat {
  private static final int HAS_TRACK_ID = 1;
  private static final int HAS_SOURCE = 2;
  private static final int HAS_DESCRIPTION = 4;
  private static final int HAS_QUALITY = 8;
  private static final int HAS_OFFSET = 16;
  private static final int HAS_RECEIPT = 32;
  private static final int IS_NO_REPORT = 64;

  /** A slot is reused after this time, so that memory follows the number of active tracks. */
  private static final long IDLE_TIMEOUT_MILLIS = 60_000;

  /** The number of slots among which a new track looks for an idle one. */
  private static final int PROBE_COUNT = 8;

  private static final Report NO_REPORT =
      new Report("", new Observation(0, 0, 0, 0, 0, 0), "", Description.NONE, Quality.NONE);

  private static final class Slot extends MutableObservation {
    private final int index;

    /** The track's last report, except for the observation and the offset. */
    private Report report = NO_REPORT;

    private long writtenMillis;

    Slot(int index) {
      this.index = index;
    }
  }

  private final int maxSlotCount;
  private final List<Slot> slots = new ArrayList<>();

  /** Only the writer fills it. */
  private final Map<String, Slot> slotsByTrackId = new HashMap<>();

  private int probedIndex;
  private Report previous = NO_REPORT;

  RequestFormat(int maxSlotCount) {
    this.maxSlotCount = maxSlotCount;
  }

  void writeRequest(Request request, long nowMillis, ByteWriter writer) {
    if (!(request instanceof Report report)) {
      new PackedCodec().writeValue(request, Request.class, writer.writeByte(IS_NO_REPORT));
      return;
    }
    Slot held = slotsByTrackId.get(report.trackId());
    Slot slot = held == null ? allocateSlot(report.trackId(), nowMillis) : held;
    Report base = held == null ? previous : slot.report;
    int header =
        (held == null ? HAS_TRACK_ID : 0)
            | (report.source().equals(base.source()) ? 0 : HAS_SOURCE)
            | (report.description().equals(base.description()) ? 0 : HAS_DESCRIPTION)
            | (report.quality().equals(base.quality()) ? 0 : HAS_QUALITY)
            | (report.offsetMillis() == 0 ? 0 : HAS_OFFSET)
            | (report.receipt().equals(base.receipt()) ? 0 : HAS_RECEIPT);
    writer.writeByte(header).writeUnsigned(slot.index);
    if ((header & HAS_TRACK_ID) != 0) {
      writer.writeString(report.trackId());
    }
    report
        .observation()
        .writeChange(held == null ? base.observation() : slot.getObservation(), writer);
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
      PackedCodec.write(report.receipt(), writer);
    }
    slot.writtenMillis = nowMillis;
    storeReport(slot, report, header);
  }

  Request readRequest(ByteReader reader) {
    int header = reader.readByte();
    if (header >= IS_NO_REPORT) {
      return new PackedCodec().readValue(reader, Request.class);
    }
    boolean hasTrackId = (header & HAS_TRACK_ID) != 0;

    int slotLimit = Math.min(maxSlotCount, slots.size() + (hasTrackId ? 1 : 0));
    Slot slot = getSlot(checkLimit("slot", reader.readUnsigned(), slotLimit - 1));
    Report base = hasTrackId ? previous : slot.report;
    Report report =
        new Report(
            hasTrackId ? reader.readString() : base.trackId(),
            (hasTrackId ? base.observation() : slot.getObservation()).readChange(reader),
            (header & HAS_SOURCE) != 0 ? reader.readString().intern() : base.source(),
            (header & HAS_DESCRIPTION) != 0 ? Description.readFrom(reader) : base.description(),
            (header & HAS_QUALITY) != 0
                ? Quality.readFrom(reader).getSharedInstance()
                : base.quality(),
            (header & HAS_OFFSET) != 0 ? reader.readByte() : 0,
            (header & HAS_RECEIPT) != 0 ? PackedCodec.read(reader, Receipt.class) : base.receipt());
    storeReport(slot, report, header);
    return report;
  }

  private Slot getSlot(int index) {
    if (index == slots.size()) {
      slots.add(new Slot(index));
    }
    return slots.get(index);
  }

  private Slot allocateSlot(String trackId, long nowMillis) {
    int index = slots.size();
    for (int count = Math.min(PROBE_COUNT, index); count > 0 && index == slots.size(); count--) {
      probedIndex = (probedIndex + 1) % slots.size();
      if (nowMillis - slots.get(probedIndex).writtenMillis > IDLE_TIMEOUT_MILLIS) {
        index = probedIndex;
      }
    }
    Slot slot = getSlot(index == maxSlotCount ? probedIndex : index);
    slotsByTrackId.remove(slot.report.trackId(), slot);
    slotsByTrackId.put(trackId, slot);
    return slot;
  }

  /** A move keeps the slot's report, so that it leaves no object for the collector to promote. */
  private void storeReport(Slot slot, Report report, int header) {
    previous = report;
    slot.setObservation(report.observation());
    if ((header & ~HAS_OFFSET) != 0) {
      slot.report = report;
    }
  }
}
