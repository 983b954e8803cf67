import type { StreamMessage, TrackDetails, TrackQuality } from "../api/types";

const TRACK_RECORD = 1;
const MOVE_RECORD = 2;
const LEAVE_RECORD = 3;
const DROP_RECORD = 4;
const MESSAGE_RECORD = 5;
const EXPIRED_FLAG = 1;
const UNSHARED_FLAG = 2;
const POSITION_UNITS_PER_DEGREE = 1e7;
/** Shared by all tracks that have no optional members. */
const NO_DETAILS = {};

export const COMPACTED_FLAG = 1;
export const UNCONFIRMED_FLAG = 2;
export const AFFILIATION_AMENDED_FLAG = 4;
export const LABEL_AMENDED_FLAG = 8;

/** NaN is an unknown altitude, speed or course. */
export interface Observation {
  observedAt: number;
  latitude: number;
  longitude: number;
  altitude: number;
  speed: number;
  course: number;
}

export interface TrackHeader {
  version: number;
  previousVersion: number;
  epoch: number;
  shard: number;
  domain: number;
  affiliation: number;
  flags: number;
  id: string;
  label: string;
  owner: string;
  details: TrackDetails & TrackQuality;
}

export interface Drop {
  /** 0 if it is unknown. */
  droppedAtMillis: number;
  /** Whether the track ended only because it was no longer reported. */
  isExpired: boolean;
  /** Whether it ended only because a federate stopped sharing it. */
  isUnshared?: boolean;
}

/** `observation` is valid only during the call. */
export interface RecordListener {
  onTrack(handle: number, header: TrackHeader, observation: Observation): void;
  onMove(handle: number, observation: Observation): void;
  /** `drop` is null if the track has only left the filter. */
  onRemove(handle: number, version: number, drop: Drop | null): void;
}

/** Decodes the binary WebSocket format of docs/api.md. A move record allocates nothing. */
export class StreamDecoder {
  private readonly textDecoder = new TextDecoder("utf-8", { ignoreBOM: true });
  private readonly observation: Observation = {
    observedAt: NaN,
    latitude: NaN,
    longitude: NaN,
    altitude: NaN,
    speed: NaN,
    course: NaN,
  };
  private view = new DataView(new ArrayBuffer(0));
  private offset = 0;

  constructor(
    private readonly listener: RecordListener,
    private readonly onMessage: (message: StreamMessage) => void,
  ) {}

  /** Returns the number of records other than messages. Throws on a truncated record or an unknown type. */
  decodeFrame(frame: ArrayBuffer): number {
    this.view = new DataView(frame);
    this.offset = 0;
    let recordCount = 0;
    while (this.offset < frame.byteLength) {
      const type = this.readUint8();
      if (type !== MESSAGE_RECORD) recordCount++;
      if (type === MOVE_RECORD) {
        this.listener.onMove(this.readUint32(), this.readObservation());
      } else if (type === TRACK_RECORD) {
        const handle = this.readUint32();
        const observation = this.readObservation();
        this.listener.onTrack(handle, this.readHeader(), observation);
      } else if (type === LEAVE_RECORD || type === DROP_RECORD) {
        this.listener.onRemove(
          this.readUint32(),
          this.readFloat64(),
          type === DROP_RECORD ? this.readDrop() : null,
        );
      } else if (type === MESSAGE_RECORD) {
        this.onMessage(JSON.parse(this.readText(this.readUint32())) as StreamMessage);
      } else {
        throw new Error(`record type ${type} at offset ${this.offset - 1} is not in 1..5`);
      }
    }
    return recordCount;
  }

  private readObservation(): Observation {
    const { view, observation } = this;
    const start = this.advanceOffset(28);
    observation.observedAt = view.getFloat64(start, true);
    observation.latitude = view.getInt32(start + 8, true) / POSITION_UNITS_PER_DEGREE;
    observation.longitude = view.getInt32(start + 12, true) / POSITION_UNITS_PER_DEGREE;
    observation.altitude = view.getFloat32(start + 16, true);
    observation.speed = view.getFloat32(start + 20, true);
    observation.course = view.getFloat32(start + 24, true);
    return observation;
  }

  private readHeader(): TrackHeader {
    return {
      version: this.readFloat64(),
      previousVersion: this.readFloat64(),
      epoch: this.readUint32(),
      shard: this.readUint16(),
      domain: this.readUint8(),
      affiliation: this.readUint8(),
      flags: this.readUint8(),
      id: this.readText(this.readUint8()),
      label: this.readText(this.readUint8()),
      owner: this.readText(this.readUint8()),
      details: this.readDetails(),
    };
  }

  private readDrop(): Drop {
    const droppedAtMillis = this.readFloat64();
    const flags = this.readUint8();
    return {
      droppedAtMillis,
      isExpired: (flags & EXPIRED_FLAG) !== 0,
      ...(flags & UNSHARED_FLAG ? { isUnshared: true } : {}),
    };
  }

  private readDetails(): TrackHeader["details"] {
    const byteCount = this.readUint16();
    return byteCount
      ? (JSON.parse(this.readText(byteCount)) as TrackHeader["details"])
      : NO_DETAILS;
  }

  private readUint16(): number {
    return this.view.getUint16(this.advanceOffset(2), true);
  }

  private readUint8(): number {
    return this.view.getUint8(this.advanceOffset(1));
  }

  private readUint32(): number {
    return this.view.getUint32(this.advanceOffset(4), true);
  }

  private readFloat64(): number {
    return this.view.getFloat64(this.advanceOffset(8), true);
  }

  private readText(byteCount: number): string {
    return this.textDecoder.decode(
      new Uint8Array(this.view.buffer, this.advanceOffset(byteCount), byteCount),
    );
  }

  /** Returns the offset before the advance. */
  private advanceOffset(byteCount: number): number {
    this.offset += byteCount;
    return this.offset - byteCount;
  }
}
