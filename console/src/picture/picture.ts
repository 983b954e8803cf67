import type { StreamStatus } from "../api/types";
import { AliasIndex } from "./alias-index";
import { hasReturned } from "./track-return";
import { LocalLayer } from "./local-layer";
import {
  COMPACTED_FLAG,
  type Drop,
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
  /**
   * The record that removed the track; or `omission` if a new stream did not carry it, and `discard`
   * if the cluster's history has changed.
   */
  type: "drop" | "leave" | "omission" | "discard";
  /** Cluster time of the last status before the removal; NaN until the first status. */
  timeMillis: number;
  /** The version of the record, or for an omission the last shown one. */
  version: number;
  filterKey: string;
  drop: Drop | null;
  /** The value of `streamCount` at the removal. */
  streamNumber: number;
}

/**
 * Applies streams from any sequence of posts to one table, so that no track's version or
 * observation time decreases, except at a separation. A record that does not continue its stream throws, and the caller
 * opens a new stream.
 */
export class Picture implements RecordListener {
  readonly table = new TrackTable();
  readonly aliases = new AliasIndex(this.table);
  readonly localLayer = new LocalLayer(this.table, this.aliases, (slot) => {
    const drop = this.removalBySlot.get(slot)?.drop;
    return drop && !drop.isExpired ? drop.droppedAtMillis : -Infinity;
  });
  /** Identifies the stream's filter. It is empty if the filter selects everything. */
  filterKey = "";
  private bindings: (Binding | undefined)[] = [];
  /** Slots of tracks in the picture that the current stream does not carry. */
  private readonly unboundSlots = new Set<number>();
  /** In order of removal. */
  private readonly removalBySlot = new Map<number, Removal>();
  /** Removed tracks that the current stream carries in a state from before their removal. */
  private readonly deferredBySlot = new Map<number, [Binding, Observation]>();
  /** The filter under which an earlier stream last carried each slot. */
  private readonly carriedFilterKeyBySlot = new Map<number, string>();
  private streamCount = 0;
  private statusFilterKey = "";
  private statusTimeMillis = NaN;
  private firstStatusMillis: number | null = null;
  /** The last status at which the current stream was ahead of every earlier one. */
  private currentStatus: StreamStatus | null = null;

  findRemoval(slot: number): Removal | undefined {
    return this.removalBySlot.get(slot);
  }

  startStream(): void {
    for (const binding of this.bindings) {
      if (!binding || !this.table.present[binding.slot]) continue;
      this.unboundSlots.add(binding.slot);
      this.carriedFilterKeyBySlot.set(binding.slot, this.statusFilterKey);
    }
    this.streamCount++;
    this.bindings = [];
    this.deferredBySlot.clear();
    this.firstStatusMillis = this.currentStatus = null;
  }

  /** Removes every saved track and forgets every drop. The caller must open a new stream. */
  discardTracks(): void {
    this.startStream();
    const slots = [...this.unboundSlots, ...this.removalBySlot.keys()];
    this.removalBySlot.clear();
    for (const slot of slots) this.removeTrack(slot, 0, "discard");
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
    this.applyUnlessOlder(binding, observation);
  }

  onMove(handle: number, observation: Observation): void {
    const binding = this.getBinding(handle);
    binding.version++;
    this.applyUnlessOlder(binding, observation);
  }

  onRemove(handle: number, version: number, drop: Drop | null): void {
    const { slot } = this.getBinding(handle);
    this.bindings[handle] = undefined;
    this.deferredBySlot.delete(slot);
    if (this.table.present[slot] && version < this.table.version[slot]) this.unboundSlots.add(slot);
    else this.removeTrack(slot, version, drop ? "drop" : "leave", drop);
  }

  /** Call only after `synced`. A post that is current proves that the tracks it omits are gone. */
  onStatus(status: StreamStatus): void {
    this.statusTimeMillis = status.time;
    this.statusFilterKey = this.filterKey;
    this.firstStatusMillis ??= status.time;
    if (
      status.state === "connected" &&
      status.time - status.lag_ms >= this.firstStatusMillis &&
      status.backlog === 0
    ) {
      this.currentStatus = status;
      for (const slot of this.unboundSlots) {
        if (this.isStreamCurrent(slot))
          this.removeTrack(slot, this.table.version[slot], "omission");
      }
      for (const deferred of this.deferredBySlot.values()) this.applyUnlessOlder(...deferred);
    }
    for (const [slot, removal] of this.removalBySlot) {
      if (Number.isNaN(removal.timeMillis)) removal.timeMillis = status.time;
      else if (status.time - removal.timeMillis < REMOVED_RETENTION_MILLIS) break;
      else if (!this.deferredBySlot.has(slot)) {
        this.removalBySlot.delete(slot);
        this.aliases.forgetTrack(slot);
        this.table.freeSlot(slot);
      }
    }
  }

  private applyUnlessOlder(binding: Binding, observation: Observation): void {
    const { table } = this;
    const { slot, version } = binding;
    const removal = table.present[slot] ? undefined : this.removalBySlot.get(slot);
    if (removal) {
      if (!this.endsRemoval(binding, observation, removal)) {
        this.deferredBySlot.set(slot, [binding, { ...observation }]);
        return;
      }
      this.removalBySlot.delete(slot);
      this.deferredBySlot.delete(slot);
      if (removal.type === "discard") table.resetSlot(slot);
    }
    // An equal version has equal values, but can clear the unconfirmed flag.
    if (version >= table.version[slot]) this.applyVersion(binding, observation);
    // A track that a filter hid has continued, so it keeps its trail.
    if (removal?.type === "drop") table.clearTrail(slot);
    table.present[slot] = 1;
  }

  private applyVersion(binding: Binding, observation: Observation): void {
    const { table } = this;
    const { slot, version } = binding;
    const header = binding.pendingHeader;
    const held = table.details[slot];
    // The held position can be that of a former alias.
    const hasLostAlias =
      header &&
      ((header.details.stepped_back_at ?? 0) > (held.stepped_back_at ?? 0) ||
        held.merged_ids?.some((id) => !header.details.merged_ids?.includes(id)));
    if (header) {
      this.aliases.forgetTrack(slot);
      table.setAttributes(slot, header);
      this.aliases.recordTrack(slot);
    }
    // After a forced recovery, a later version can have an earlier observation.
    if (observation.observedAt >= table.observedAt[slot] || hasLostAlias) {
      if (header) table.setQuality(slot, header.details);
      binding.pendingHeader = null;
      table.setObservation(slot, observation);
    }
    table.version[slot] = version;
    const isNewObject = header && (header.details.dropped_at ?? 0) > (held.dropped_at ?? 0);
    if (isNewObject || hasLostAlias) table.clearTrail(slot);
  }

  private endsRemoval(
    { slot, version, pendingHeader }: Binding,
    observation: Observation,
    removal: Removal,
  ): boolean {
    if (removal.type === "discard") return true;
    if (removal.drop) {
      return hasReturned(
        { ...removal.drop, version: removal.version, shownAtMillis: this.table.observedAt[slot] },
        { version, observedAt: observation.observedAt, details: pendingHeader?.details ?? {} },
        removal.streamNumber === this.streamCount,
      );
    }
    if (removal.type === "leave")
      return version >= removal.version || removal.version === this.table.version[slot];
    // A track that another filter hid returns even from a post that is behind, as it was last shown.
    const canBeFiltered =
      removal.filterKey !== "" && removal.filterKey !== this.carriedFilterKeyBySlot.get(slot);
    if (canBeFiltered && removal.filterKey !== this.filterKey) return true;
    // The version of the drop behind an omission is unknown.
    return (
      version >= removal.version &&
      (this.isStreamCurrent(slot) || observation.observedAt > removal.timeMillis)
    );
  }

  private isStreamCurrent(slot: number): boolean {
    const status = this.currentStatus;
    const shard = this.table.shard[slot];
    return (
      status !== null &&
      !status.withheld_shards.includes(shard) &&
      !status.unreachable_shards.includes(shard)
    );
  }

  private removeTrack(
    slot: number,
    version: number,
    type: Removal["type"],
    drop: Drop | null = null,
  ): void {
    const earlier = this.removalBySlot.get(slot);
    if (earlier && (type !== "drop" || version < earlier.version)) return;
    const { filterKey, statusTimeMillis: timeMillis } = this;
    this.table.present[slot] = 0;
    this.unboundSlots.delete(slot);
    this.removalBySlot.delete(slot);
    this.removalBySlot.set(slot, {
      type,
      timeMillis,
      version,
      filterKey,
      drop,
      streamNumber: this.streamCount,
    });
  }

  private getBinding(handle: number): Binding {
    const binding = this.bindings[handle];
    if (!binding) throw new Error(`handle ${handle} names no track`);
    return binding;
  }
}
