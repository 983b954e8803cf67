import { clamp } from "../map/viewport";
import type { FilteredTracks } from "./filtered-tracks";
import type { ListPage, SortKey, Subset, WorkerAnswers } from "./messages";

const UPDATE_INTERVAL_MILLIS = 1000;
/** By affiliation code: hostile first, then suspect, unknown, neutral, assumed friend and friend. */
const AFFILIATION_RANKS = [2, 5, 0, 3, 1, 4];
const SUBSET_PREDICATES: Record<Subset, (tracks: FilteredTracks, slot: number) => boolean> = {
  ownerless: (tracks, slot) => tracks.isOwnerless(slot),
  local: (tracks, slot) => tracks.isLocal(slot),
  alerts: (tracks, slot) => tracks.isActiveAlert(slot),
};

/** The offset with which `findRow` returns the best match of the query. */
export const BEST_MATCH_OFFSET = 0;

/** Searches and sorts the tracks, and returns the rows that are scrolled into view. */
export class TrackList {
  private rowSlots: number[] = [];
  private alertSlots = new Set<number>();
  private matchCount = 0;
  private appendedCount = 0;
  private queryKey = "";
  private updateTimeMillis = 0;

  getPage(tracks: FilteredTracks): ListPage {
    const { firstRowIndex, rowCount } = tracks.request;
    this.updateRowsIfDue(tracks);
    return {
      rowCount: this.rowSlots.length,
      matchCount: this.matchCount,
      appendedCount: this.appendedCount,
      firstRowIndex,
      rows: this.rowSlots
        .slice(firstRowIndex, firstRowIndex + rowCount)
        .map((slot) => tracks.getView(slot)),
    };
  }

  /** Returns the track `offset` rows after the selected one, or from the top if that is not listed. */
  findRow(tracks: FilteredTracks, offset: number): WorkerAnswers["row"] {
    this.updateRowsIfDue(tracks);
    const slot =
      offset === BEST_MATCH_OFFSET
        ? this.findBestMatch(tracks)
        : this.findSlotAtOffset(tracks, offset);
    if (slot === undefined) return null;
    return { rowIndex: this.rowSlots.indexOf(slot), trackId: tracks.table.id[slot] };
  }

  private findBestMatch(tracks: FilteredTracks): number | undefined {
    const { id, label } = tracks.table;
    const search = tracks.request.query.search.trim();
    const lowerCaseSearch = search.toLowerCase();
    const matches = findMatches(tracks);
    const slots = this.rowSlots.filter((slot) => matches[slot]);
    if (!search) return slots.at(0);
    return (
      slots.find((slot) => id[slot] === search) ??
      slots.find((slot) => label[slot] === search) ??
      slots.find((slot) =>
        [id[slot], label[slot]].some((text) => text.toLowerCase() === lowerCaseSearch),
      ) ??
      slots.at(0)
    );
  }

  private findSlotAtOffset(tracks: FilteredTracks, offset: number): number | undefined {
    const selectedSlot = tracks.table.findShownSlot(tracks.request.selectedId ?? "") ?? -1;
    const { rowSlots } = this;
    const targetIndex = clamp(rowSlots.indexOf(selectedSlot) + offset, 0, rowSlots.length - 1);
    const isIncluded = (slot: number) => tracks.includesSlot(slot);
    const nextSlot = rowSlots.slice(targetIndex).find(isIncluded);
    const previousSlot = rowSlots.slice(0, targetIndex + 1).findLast(isIncluded);
    return offset > 0 ? (nextSlot ?? previousSlot) : (previousSlot ?? nextSlot);
  }

  private updateRowsIfDue(tracks: FilteredTracks): void {
    const { query, filter, timeMillis, isOrderHeld } = tracks.request;
    const queryKey = JSON.stringify([query, filter]);
    const isSameQuery = queryKey === this.queryKey;
    if (isSameQuery && Math.abs(timeMillis - this.updateTimeMillis) < UPDATE_INTERVAL_MILLIS)
      return;
    this.queryKey = queryKey;
    this.updateTimeMillis = timeMillis;

    const hasNewAlert = tracks.alertSlots.some((slot) => !this.alertSlots.has(slot));
    this.alertSlots = new Set(tracks.alertSlots);
    const isUnlisted = findMatches(tracks);
    for (const slot of tracks.alertSlots) isUnlisted[slot] = 1;
    const listedSlots = this.rowSlots.filter((slot) => isUnlisted[slot]);
    for (const slot of listedSlots) isUnlisted[slot] = 0;
    const newSlots: number[] = [];
    for (const slot of tracks.slots) if (isUnlisted[slot]) newSlots.push(slot);
    this.matchCount = listedSlots.length + newSlots.length;
    const compareValues = createComparator(tracks, query.sortKey, query.descending ? -1 : 1);
    const compareSlots = (left: number, right: number) =>
      Number(tracks.isActiveAlert(right)) - Number(tracks.isActiveAlert(left)) ||
      compareValues(left, right);
    if (isOrderHeld && isSameQuery && !hasNewAlert && listedSlots.length > 0) {
      this.rowSlots = this.rowSlots.concat(newSlots.sort(compareSlots));
      this.appendedCount += newSlots.length;
    } else {
      // Starting from the previous order keeps ties in order, and sorted input costs linear time.
      this.rowSlots = listedSlots.concat(newSlots).sort(compareSlots);
      this.appendedCount = 0;
    }
  }
}

/** Returns, by slot, 1 for each track that the list's query selects. */
function findMatches(tracks: FilteredTracks): Uint8Array {
  const { table } = tracks;
  const { subset } = tracks.request.query;
  const search = tracks.request.query.search.trim().toLowerCase();
  const matches = new Uint8Array(table.slotCount);
  for (const slot of tracks.slots) {
    const matchesSearch =
      !search ||
      table.id[slot].toLowerCase().includes(search) ||
      table.label[slot].toLowerCase().includes(search);
    if (matchesSearch && (!subset || SUBSET_PREDICATES[subset](tracks, slot))) matches[slot] = 1;
  }
  return matches;
}

/** Unknown values sort last in both directions. */
function createComparator(
  tracks: FilteredTracks,
  key: SortKey,
  sign: number,
): (left: number, right: number) => number {
  const { table } = tracks;
  if (key === "name") {
    const names = table.id.map((_, slot) => tracks.getName(slot).toLowerCase());
    return (left, right) =>
      names[left] === names[right] ? 0 : names[left] < names[right] ? -sign : sign;
  }
  const getValue = {
    type: (slot: number) =>
      AFFILIATION_RANKS[table.affiliation[slot]] * 4 + ((table.domain[slot] + 3) % 4),
    altitude: (slot: number) => table.altitude[slot],
    speed: (slot: number) => table.speed[slot],
    age: (slot: number) => tracks.getAgeMillis(slot),
  }[key];
  const values = new Float64Array(table.slotCount);
  for (const slot of tracks.slots) {
    const value = getValue(slot);
    values[slot] = Number.isNaN(value) ? Number.MAX_VALUE : sign * value;
  }
  return (left, right) => values[left] - values[right];
}
