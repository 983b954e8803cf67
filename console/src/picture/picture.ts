import { LAG_LIMIT_MILLIS, type StreamStatus } from "../api/types";
import {
  COMPACTED_FLAG,
  type Observation,
  type RecordListener,
  type TrackHeader,
} from "./stream-decoder";
import { TrackTable } from "./track-table";

/** How long the version of a removed track is kept: twice the default expiry time. */
const REMOVED_RETENTION_MILLIS = 60 * 60 * 1000;

/** What the current stream last sent under one handle. It can be older than the picture. */
interface Binding {
  slot: number;
  version: number;
  /** What the picture has not wholly taken yet, because it held a later version or observation. */
  pendingHeader: TrackHeader | null;
}

export interface Removal {
  /** The record that removed the track, or `omission` if a new stream did not carry it. */
  type: "drop" | "leave" | "omission";
  /** Cluster time of the last status before the removal; NaN until the first status. */
  timeMillis: number;
}

/**
 * Applies streams from any sequence of posts to one table, so that no track's version or
 * observation time decreases. A record that does not continue its stream throws, and the caller
 * opens a new stream.
 */
export class Picture implements RecordListener {
  readonly table = new TrackTable();
  private bindings: (Binding | undefined)[] = [];
  /** Slots of tracks in the picture that the current stream does not carry. */
  private readonly unboundSlots = new Set<number>();
  /** In order of removal. */
  private readonly removalBySlot = new Map<number, Removal>();
  private statusTimeMillis = NaN;

  findRemoval(slot: number): Removal | undefined {
    return this.removalBySlot.get(slot);
  }

  startStream(): void {
    for (const binding of this.bindings) {
      if (binding && this.table.present[binding.slot]) this.unboundSlots.add(binding.slot);
    }
    this.bindings = [];
  }

  onTrack(handle: number, header: TrackHeader, observation: Observation): void {
    const { id, version, previousVersion, flags } = header;
    const expectedVersion = this.bindings[handle]?.version ?? 0;
    if (previousVersion !== expectedVersion) {
      throw new Error(`previous_version ${previousVersion} of ${id} is not ${expectedVersion}`);
    }
    if (flags & COMPACTED_FLAG ? version <= previousVersion : version !== previousVersion + 1) {
      throw new Error(`version ${version} of ${id} does not follow ${previousVersion}`);
    }
    const slot = this.table.findSlot(id) ?? this.table.allocateSlot(id);
    const binding = { slot, version, pendingHeader: header };
    this.bindings[handle] = binding;
    this.unboundSlots.delete(slot);
    this.removalBySlot.delete(slot);
    this.applyUnlessOlder(binding, observation);
  }

  onMove(handle: number, observation: Observation): void {
    const binding = this.getBinding(handle);
    binding.version++;
    this.applyUnlessOlder(binding, observation);
  }

  onRemove(handle: number, version: number, dropped: boolean): void {
    const { slot } = this.getBinding(handle);
    this.bindings[handle] = undefined;
    if (this.table.present[slot] && version < this.table.version[slot]) this.unboundSlots.add(slot);
    else this.removeTrack(slot, version, dropped ? "drop" : "leave");
  }

  /** Call only after `synced`. A post that is current proves that the tracks it omits are gone. */
  onStatus(status: StreamStatus): void {
    this.statusTimeMillis = status.time;
    if (status.state === "connected" && status.lag_ms <= LAG_LIMIT_MILLIS && status.backlog === 0) {
      for (const slot of this.unboundSlots) {
        if (!status.withheld_shards.includes(this.table.shard[slot]))
          this.removeTrack(slot, this.table.version[slot], "omission");
      }
    }
    for (const [slot, removal] of this.removalBySlot) {
      if (Number.isNaN(removal.timeMillis)) removal.timeMillis = status.time;
      else if (status.time - removal.timeMillis < REMOVED_RETENTION_MILLIS) break;
      else {
        this.removalBySlot.delete(slot);
        this.table.freeSlot(slot);
      }
    }
  }

  private applyUnlessOlder(binding: Binding, observation: Observation): void {
    const { table } = this;
    const { slot, version } = binding;
    // An equal version of a present track has equal values, but can clear the unconfirmed flag.
    if (table.present[slot] ? version < table.version[slot] : version <= table.version[slot])
      return;
    const header = binding.pendingHeader;
    if (header) table.setAttributes(slot, header);
    // After a forced recovery, a later version can have an earlier observation.
    if (observation.observedAt >= table.observedAt[slot]) {
      if (header) table.setQuality(slot, header.details);
      binding.pendingHeader = null;
      table.setObservation(slot, observation);
    }
    table.version[slot] = version;
    table.present[slot] = 1;
  }

  /** A track that only left the filter can return at the same `version`. */
  private removeTrack(slot: number, version: number, type: Removal["type"]): void {
    const { table } = this;
    const hiddenVersion = type === "drop" ? version : version - 1;
    table.version[slot] = Math.max(hiddenVersion, table.present[slot] ? 0 : table.version[slot]);
    table.present[slot] = 0;
    this.unboundSlots.delete(slot);
    this.removalBySlot.set(slot, { type, timeMillis: this.statusTimeMillis });
  }

  private getBinding(handle: number): Binding {
    const binding = this.bindings[handle];
    if (!binding) throw new Error(`handle ${handle} names no track`);
    return binding;
  }
}
