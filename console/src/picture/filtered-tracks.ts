import { getSymbolCell } from "../map/symbols";
import type { Point } from "../map/viewport";
import { getAlertTimes } from "./alert-times";
import type { AlertSummary, SceneRequest, TrackView } from "./messages";
import type { Picture } from "./picture";
import { classifyAge, STALE } from "./track-age";
import { matchesFilter } from "./track-filter";
import { EXERCISE_TRAIT, LOCAL_TRAIT, WITHDRAWN_TRAIT, type TrackTable } from "./track-table";

/** Further alerts have a ring and an ordinary label, which are much faster to draw. */
const MAX_TAGGED_ALERT_COUNT = 100;
const NAMED_ALERT_TRACK_COUNT = 3;

/** The tracks that pass a request's filter, with their ages at the request's time. */
export class FilteredTracks {
  readonly table: TrackTable;
  readonly slots: Uint32Array;
  /** Saved tracks only, by their saved positions. */
  readonly countByAgeClass = [0, 0, 0];
  readonly alertSlots: number[] = [];
  /** The most recently raised alerts, newest first, and those of an exercise last. */
  readonly taggedAlertSlots: Set<number>;
  /** By slot; set only for the elements of `slots`. */
  readonly symbolCells: Uint16Array;
  private readonly ownerlessShards: Set<number>;

  constructor(
    private readonly picture: Picture,
    readonly request: SceneRequest,
  ) {
    this.ownerlessShards = new Set(request.ownerlessShards);
    const table = (this.table = picture.table);
    table.hidden.fill(0);
    picture.aliases.hideAliases();
    picture.localLayer.resolveContacts(request);
    const slots = new Uint32Array(table.slotCount);
    let count = 0;
    this.symbolCells = new Uint16Array(table.slotCount);
    for (let slot = 0; slot < slots.length; slot++) {
      if (!this.includesSlot(slot)) continue;
      const ageClass = this.getAgeClass(slot);
      slots[count++] = slot;
      this.symbolCells[slot] = this.getSymbolCell(slot, ageClass);
      const savedSlot = this.isLocal(slot) ? this.findSavedSlot(slot) : slot;
      if (savedSlot !== null)
        this.countByAgeClass[savedSlot === slot ? ageClass : this.getAgeClass(savedSlot)]++;
      if (this.isActiveAlert(slot)) this.alertSlots.push(slot);
    }
    this.slots = slots.subarray(0, count);
    const raisedAtBySlot = new Map(
      this.alertSlots.map((slot) => [slot, Math.max(...this.getAlertTimes(slot))]),
    );
    this.alertSlots.sort(
      (left, right) =>
        this.getAlertRank(left) - this.getAlertRank(right) ||
        (raisedAtBySlot.get(left) ?? 0) - (raisedAtBySlot.get(right) ?? 0),
    );
    this.taggedAlertSlots = new Set(this.alertSlots.slice(-MAX_TAGGED_ALERT_COUNT).reverse());
  }

  includesSlot(slot: number): boolean {
    return this.table.isShown(slot) && matchesFilter(this.request.filter, this.table, slot);
  }

  /** Returns the slot of the live saved track with the id of `slot`. */
  findSavedSlot(slot: number): number | null {
    return this.table.findLiveSlot(this.table.id[slot]) ?? null;
  }

  isOwnerless(slot: number): boolean {
    return this.ownerlessShards.has(this.table.shard[slot]) && this.table.version[slot] > 0;
  }

  isLocal(slot: number): boolean {
    return (this.table.traits[slot] & LOCAL_TRAIT) !== 0;
  }

  isActiveAlert(slot: number): boolean {
    return this.table.isActiveAlert(slot);
  }

  isExercise(slot: number): boolean {
    return (this.table.traits[slot] & EXERCISE_TRAIT) !== 0;
  }

  /** Returns 2 for a real alert, 1 for that of an exercise, and otherwise 0. */
  getAlertRank(slot: number): number {
    return this.isActiveAlert(slot) ? 2 - Number(this.isExercise(slot)) : 0;
  }

  getAgeMillis(slot: number): number {
    return Math.max(0, this.request.timeMillis - this.table.observedAt[slot]);
  }

  getAgeClass(slot: number): number {
    if (this.table.traits[slot] & WITHDRAWN_TRAIT) return STALE;
    return classifyAge(this.getAgeMillis(slot), this.getStaleAfterMillis(slot));
  }

  summarizeAlerts(isExercise: boolean): AlertSummary {
    const slots = this.alertSlots.filter((slot) => this.isExercise(slot) === isExercise);
    const times = slots.flatMap((slot) => this.getAlertTimes(slot));
    return {
      alertCount: times.length,
      newestTracks: slots
        .slice(-NAMED_ALERT_TRACK_COUNT)
        .reverse()
        .map((slot) => this.getView(slot)),
      sinceMillis: times.reduce((first, time) => Math.min(first, time), Infinity),
    };
  }

  getName(slot: number): string {
    return this.table.label[slot] || this.table.id[slot];
  }

  getView(slot: number): TrackView {
    const { table } = this;
    const entry = this.picture.localLayer.findEntry(slot);
    const savedSlot = entry ? this.findSavedSlot(slot) : null;
    return {
      id: table.id[slot],
      version: table.version[slot],
      ...table.getAttributes(slot),
      ...table.getObservation(slot),
      dimension: table.dimension[slot],
      quality: table.quality[slot],
      ageMillis: this.getAgeMillis(slot),
      ageClass: this.getAgeClass(slot),
      staleAfterMillis: this.getStaleAfterMillis(slot),
      symbolCell: this.getSymbolCell(slot, this.getAgeClass(slot)),
      ownerless: this.isOwnerless(slot),
      isLocal: this.isLocal(slot),
      isActiveAlert: this.isActiveAlert(slot),
      isIncluded: this.includesSlot(slot),
      isSaved: table.version[slot] > 0 || entry?.contact.known === true,
      retainedFrom: entry?.retainedFrom ?? null,
      savedObservation: savedSlot === null ? null : table.getObservation(savedSlot),
      position: { x: table.worldX[slot], y: table.worldY[slot] },
    };
  }

  /** Returns the corners of the smallest rectangle around all tracks, or null without tracks. */
  getExtent(): [Point, Point] | null {
    const { table, slots } = this;
    if (slots.length === 0) return null;
    const sortedX = Float64Array.from(slots, (slot) => table.worldX[slot]).sort();
    const sortedY = Float64Array.from(slots, (slot) => table.worldY[slot]).sort();
    const lastIndex = slots.length - 1;
    let [left, right] = [sortedX[0], sortedX[lastIndex]];
    // The rectangle can be narrower if it starts at another track and crosses the antimeridian.
    for (let index = 1; index <= lastIndex; index++) {
      if (sortedX[index - 1] + 1 - sortedX[index] < right - left)
        [left, right] = [sortedX[index], sortedX[index - 1] + 1];
    }
    return [
      { x: left, y: sortedY[0] },
      { x: right, y: sortedY[lastIndex] },
    ];
  }

  private getAlertTimes(slot: number): number[] {
    return getAlertTimes(this.table.details[slot], this.table.observedAt[slot]);
  }

  private getSymbolCell(slot: number, ageClass: number): number {
    const { affiliation, dimension } = this.table;
    return getSymbolCell(
      affiliation[slot],
      dimension[slot],
      ageClass,
      this.isLocal(slot),
      this.isExercise(slot),
    );
  }

  private getStaleAfterMillis(slot: number): number {
    const { validitySeconds, domain } = this.table;
    return validitySeconds[slot] * 1000 || this.request.staleAfterMillis[domain[slot]];
  }
}
