import { DOMAINS, type TrackDetails, type TrackQuality } from "../api/types";
import { DIMENSIONS } from "../map/symbols";
import { toWorldX, toWorldY } from "../map/viewport";
import type { TrailPoint } from "./messages";
import type { Observation, TrackHeader } from "./stream-decoder";
import { createTextKeys, type TextKeys } from "./text-keys";

const INITIAL_CAPACITY = 1024;
const TRAIL_POINT_COUNT = 24;
const TRAIL_INTERVAL_MILLIS = 5000;
const SEA = DOMAINS.indexOf("sea");
const SUBSURFACE = DIMENSIONS.indexOf("subsurface");
const SUBSURFACE_COT_TYPE = /^a-.-U/;

export const ALERT_TRAIT = 1;
export const WITHDRAWN_TRAIT = 2;
export const LOCAL_TRAIT = 4;
export const EXERCISE_TRAIT = 8;

export type TrackAttributes = Omit<TrackHeader, "id" | "version" | "previousVersion">;

type Column = Float64Array | Float32Array | Uint32Array | Uint16Array | Uint8Array;

function doubleColumn<T extends Column>(column: T): T {
  const doubled = new (column.constructor as new (length: number) => T)(2 * column.length);
  doubled.set(column);
  return doubled;
}

/**
 * Tracks in columns, indexed by slot. A free slot has the empty id. An id can have two slots: that of
 * its saved track, and that of its local contact.
 */
export class TrackTable {
  readonly id: string[] = [];
  readonly label: string[] = [];
  readonly owner: string[] = [];
  readonly details: TrackDetails[] = [];
  readonly quality: TrackQuality[] = [];
  /** 1 for a track in the picture; 0 for a free slot or a removed track. */
  present = new Uint8Array(INITIAL_CAPACITY);
  version = new Float64Array(INITIAL_CAPACITY);
  observedAt = new Float64Array(INITIAL_CAPACITY);
  latitude = new Float64Array(INITIAL_CAPACITY);
  longitude = new Float64Array(INITIAL_CAPACITY);
  worldX = new Float64Array(INITIAL_CAPACITY);
  worldY = new Float64Array(INITIAL_CAPACITY);
  altitude = new Float32Array(INITIAL_CAPACITY);
  speed = new Float32Array(INITIAL_CAPACITY);
  course = new Float32Array(INITIAL_CAPACITY);
  epoch = new Uint32Array(INITIAL_CAPACITY);
  shard = new Uint16Array(INITIAL_CAPACITY);
  domain = new Uint8Array(INITIAL_CAPACITY);
  affiliation = new Uint8Array(INITIAL_CAPACITY);
  flags = new Uint8Array(INITIAL_CAPACITY);
  // Derived from `details` and `quality`, for the loops over all tracks.
  dimension = new Uint8Array(INITIAL_CAPACITY);
  traits = new Uint8Array(INITIAL_CAPACITY);
  validitySeconds = new Uint32Array(INITIAL_CAPACITY);
  /** 1 for a saved track whose local contact or primary is shown in its place. */
  hidden = new Uint8Array(INITIAL_CAPACITY);
  /** Per slot, a ring of earlier world positions. */
  private trailCoordinates = new Float32Array(INITIAL_CAPACITY * TRAIL_POINT_COUNT * 2);
  /** The observation time of each of those positions, in Unix seconds. */
  private trailSeconds = new Uint32Array(INITIAL_CAPACITY * TRAIL_POINT_COUNT);
  private trailWriteCount = new Uint32Array(INITIAL_CAPACITY);
  /** Computed on demand, and discarded when the slot's attributes change. */
  private readonly textKeys: (TextKeys | undefined)[] = [];
  private readonly slotById = new Map<string, number>();
  private readonly contactSlotById = new Map<string, number>();
  private readonly freeSlots: number[] = [];

  get slotCount(): number {
    return this.id.length;
  }

  get hasContactSlots(): boolean {
    return this.contactSlotById.size > 0;
  }

  findSlot(id: string): number | undefined {
    return this.slotById.get(id);
  }

  /** Returns the slot of the saved track with `id`, unless that has been removed. */
  findLiveSlot(id: string): number | undefined {
    const slot = this.findSlot(id);
    return slot !== undefined && this.present[slot] ? slot : undefined;
  }

  isShown(slot: number): boolean {
    return this.present[slot] > this.hidden[slot];
  }

  isActiveAlert(slot: number): boolean {
    return (this.traits[slot] & ALERT_TRAIT) !== 0;
  }

  /** Returns the slot of the local contact if that is shown, and otherwise that of the track. */
  findShownSlot(id: string): number | undefined {
    const contactSlot = this.contactSlotById.get(id);
    return contactSlot !== undefined && this.isShown(contactSlot) ? contactSlot : this.findSlot(id);
  }

  getTextKeys(slot: number): TextKeys {
    return (this.textKeys[slot] ??= createTextKeys(
      this.id[slot],
      this.label[slot],
      this.details[slot],
    ));
  }

  allocateSlot(id: string, isContact = false): number {
    const slot = this.freeSlots.pop() ?? this.slotCount;
    if (slot === this.present.length) this.doubleCapacity();
    this.id[slot] = id;
    this.label[slot] = this.owner[slot] = "";
    this.details[slot] = this.quality[slot] = {};
    this.textKeys[slot] = undefined;
    this.resetSlot(slot);
    (isContact ? this.contactSlotById : this.slotById).set(id, slot);
    return slot;
  }

  /** Lets any version and any observation replace those of `slot`. */
  resetSlot(slot: number): void {
    this.version[slot] = 0;
    this.observedAt[slot] = -Infinity;
    this.clearTrail(slot);
  }

  freeSlot(slot: number, isContact = false): void {
    (isContact ? this.contactSlotById : this.slotById).delete(this.id[slot]);
    this.id[slot] = "";
    this.present[slot] = 0;
    this.freeSlots.push(slot);
  }

  getAttributes(slot: number): TrackAttributes {
    return {
      label: this.label[slot],
      owner: this.owner[slot],
      epoch: this.epoch[slot],
      shard: this.shard[slot],
      domain: this.domain[slot],
      affiliation: this.affiliation[slot],
      flags: this.flags[slot],
      details: this.details[slot],
    };
  }

  getObservation(slot: number): Observation {
    return {
      observedAt: this.observedAt[slot],
      latitude: this.latitude[slot],
      longitude: this.longitude[slot],
      altitude: this.altitude[slot],
      speed: this.speed[slot],
      course: this.course[slot],
    };
  }

  setAttributes(slot: number, header: TrackAttributes): void {
    const { details } = header;
    const isSubsurface = header.domain === SEA && SUBSURFACE_COT_TYPE.test(details.cot_type ?? "");
    this.label[slot] = header.label;
    this.textKeys[slot] = undefined;
    this.owner[slot] = header.owner;
    this.epoch[slot] = header.epoch;
    this.shard[slot] = header.shard;
    this.domain[slot] = header.domain;
    this.affiliation[slot] = header.affiliation;
    this.flags[slot] = header.flags;
    this.details[slot] = details;
    this.dimension[slot] = isSubsurface ? SUBSURFACE : header.domain;
    this.traits[slot] =
      (details.alerts ? ALERT_TRAIT : 0) |
      (details.withdrawn ? WITHDRAWN_TRAIT : 0) |
      (details.exercise ? EXERCISE_TRAIT : 0);
  }

  setQuality(slot: number, quality: TrackQuality): void {
    this.quality[slot] = quality;
    this.validitySeconds[slot] = quality.valid_s ?? 0;
  }

  setObservation(slot: number, observation: Observation): void {
    if (
      Number.isFinite(this.observedAt[slot]) &&
      Math.floor(observation.observedAt / TRAIL_INTERVAL_MILLIS) >
        Math.floor(this.observedAt[slot] / TRAIL_INTERVAL_MILLIS)
    )
      this.appendTrailPoint(slot);
    this.observedAt[slot] = observation.observedAt;
    this.latitude[slot] = observation.latitude;
    this.longitude[slot] = observation.longitude;
    this.worldX[slot] = toWorldX(observation.longitude);
    this.worldY[slot] = toWorldY(observation.latitude);
    this.altitude[slot] = observation.altitude;
    this.speed[slot] = observation.speed;
    this.course[slot] = observation.course;
  }

  /** Returns reported positions, oldest first. The last is the current one. */
  getTrail(slot: number): TrailPoint[] {
    const writeCount = this.trailWriteCount[slot];
    const trail: TrailPoint[] = [];
    for (let index = Math.max(0, writeCount - TRAIL_POINT_COUNT); index < writeCount; index++) {
      const offset = getTrailOffset(slot, index);
      trail.push({
        x: this.trailCoordinates[offset],
        y: this.trailCoordinates[offset + 1],
        observedAt: 1000 * this.trailSeconds[offset / 2],
      });
    }
    return [
      ...trail,
      { x: this.worldX[slot], y: this.worldY[slot], observedAt: this.observedAt[slot] },
    ];
  }

  clearTrail(slot: number): void {
    this.trailWriteCount[slot] = 0;
  }

  private appendTrailPoint(slot: number): void {
    const offset = getTrailOffset(slot, this.trailWriteCount[slot]++);
    this.trailSeconds[offset / 2] = this.observedAt[slot] / 1000;
    this.trailCoordinates[offset] = this.worldX[slot];
    this.trailCoordinates[offset + 1] = this.worldY[slot];
  }

  private doubleCapacity(): void {
    for (const [name, value] of Object.entries(this)) {
      if (ArrayBuffer.isView(value)) Object.assign(this, { [name]: doubleColumn(value as Column) });
    }
  }
}

function getTrailOffset(slot: number, writeIndex: number): number {
  return 2 * (slot * TRAIL_POINT_COUNT + (writeIndex % TRAIL_POINT_COUNT));
}
