import { clamp } from "../map/viewport";
import type { FilteredTracks } from "./filtered-tracks";
import type { ListPage, RowTarget, SortKey, Subset, WorkerAnswers } from "./messages";
import { normalizeText } from "./text-keys";
import { isFilterActive } from "./track-filter";

const UPDATE_INTERVAL_MILLIS = 1000;
/** By affiliation code: hostile first, then suspect, unknown, neutral, assumed friend and friend. */
const AFFILIATION_RANKS = [2, 5, 0, 3, 1, 4];
const SUBSET_PREDICATES: Record<Subset, (tracks: FilteredTracks, slot: number) => boolean> = {
  ownerless: (tracks, slot) => tracks.isOwnerless(slot),
  local: (tracks, slot) => tracks.isLocal(slot),
  alerts: (tracks, slot) => tracks.isActiveAlert(slot),
};

/** Searches and sorts the tracks, and returns the rows that are scrolled into view. */
export class TrackList {
  private rowSlots: number[] = [];
  private alertSlots = new Set<number>();
  private matchCount = 0;
  private appendedCount = 0;
  private canHideExactMatch = false;
  private queryKey = "";
  private filterKey = "";
  /** No order is held until the tracks of a new filter have arrived and are sorted. */
  private isAwaitingTracks = true;
  private updateTimeMillis = 0;

  getPage(tracks: FilteredTracks, isLoading = false): ListPage {
    const { firstRowIndex, rowCount } = tracks.request;
    this.updateRowsIfDue(tracks, isLoading);
    return {
      rowCount: this.rowSlots.length,
      matchCount: this.matchCount,
      canHideExactMatch: this.canHideExactMatch,
      appendedCount: this.appendedCount,
      selectedRowIndex: this.isAwaitingTracks ? -1 : this.findSelectedRowIndex(tracks),
      firstRowIndex,
      rows: this.rowSlots
        .slice(firstRowIndex, firstRowIndex + rowCount)
        .map((slot) => tracks.getView(slot)),
    };
  }

  /** Makes the next page list the tracks again. A held order stays. */
  invalidateRows(): void {
    this.updateTimeMillis = -Infinity;
  }

  /** An offset counts from the top if the selected track is not listed. */
  findRow(tracks: FilteredTracks, target: RowTarget, isLoading = false): WorkerAnswers["row"] {
    this.updateRowsIfDue(tracks, isLoading);
    if (target === "certain" && this.canHideExactMatch) return null;
    const slot =
      typeof target === "number"
        ? this.findSlotAtOffset(tracks, target)
        : this.findBestMatch(tracks);
    if (slot === undefined) return null;
    return { rowIndex: this.rowSlots.indexOf(slot), trackId: tracks.table.id[slot] };
  }

  private findBestMatch(tracks: FilteredTracks): number | undefined {
    const matches = findMatches(tracks);
    const slots = this.rowSlots.filter((slot) => matches[slot]);
    return findExactMatch(tracks, slots) ?? slots.at(0);
  }

  private findSelectedRowIndex({ table, request }: FilteredTracks): number {
    return this.rowSlots.indexOf(table.findShownSlot(request.selectedId ?? "") ?? -1);
  }

  private findSlotAtOffset(tracks: FilteredTracks, offset: number): number | undefined {
    const { rowSlots } = this;
    const targetIndex = clamp(this.findSelectedRowIndex(tracks) + offset, 0, rowSlots.length - 1);
    const isIncluded = (slot: number) => tracks.includesSlot(slot);
    const nextSlot = rowSlots.slice(targetIndex).find(isIncluded);
    const previousSlot = rowSlots.slice(0, targetIndex + 1).findLast(isIncluded);
    return offset > 0 ? (nextSlot ?? previousSlot) : (previousSlot ?? nextSlot);
  }

  private updateRowsIfDue(tracks: FilteredTracks, isLoading: boolean): void {
    const { query, filter, timeMillis } = tracks.request;
    // A local contact and its saved track share a row.
    const { table } = tracks;
    if (table.hasContactSlots)
      this.rowSlots.forEach((slot, index, slots) => {
        if (!table.isShown(slot)) slots[index] = table.findShownSlot(table.id[slot]) ?? slot;
      });
    const [queryKey, filterKey] = [JSON.stringify(query), JSON.stringify(filter)];
    const isSameQuery = queryKey === this.queryKey && filterKey === this.filterKey;
    const hasLoaded = this.isAwaitingTracks && !isLoading;
    const isDue = Math.abs(timeMillis - this.updateTimeMillis) >= UPDATE_INTERVAL_MILLIS;
    if (isSameQuery && !hasLoaded && !isDue) return;
    const isOrderHeld = tracks.request.isOrderHeld && !this.isAwaitingTracks;
    this.isAwaitingTracks = isLoading && (this.isAwaitingTracks || filterKey !== this.filterKey);
    this.queryKey = queryKey;
    this.filterKey = filterKey;
    this.updateTimeMillis = timeMillis;

    const hasNewAlert = tracks.alertSlots.some((slot) => !this.alertSlots.has(slot));
    this.alertSlots = new Set(tracks.alertSlots);
    const isUnlisted = findMatches(tracks);
    const matchedSlots = tracks.slots.filter((slot) => isUnlisted[slot]);
    this.matchCount = matchedSlots.length;
    this.canHideExactMatch =
      query.search.trim() !== "" &&
      (isFilterActive(filter) || query.subset !== null || this.isAwaitingTracks) &&
      findExactMatch(tracks, matchedSlots) === undefined;
    for (const slot of tracks.alertSlots) isUnlisted[slot] = 1;
    const listedSlots = this.rowSlots.filter((slot) => isUnlisted[slot] && isUnlisted[slot]--);
    const newSlots: number[] = [];
    for (const slot of tracks.slots) if (isUnlisted[slot]) newSlots.push(slot);
    const compareValues = createComparator(tracks, query.sortKey, query.descending ? -1 : 1);
    const compareSlots = (left: number, right: number) =>
      tracks.getAlertRank(right) - tracks.getAlertRank(left) || compareValues(left, right);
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
  const search = tracks.request.query.search.trim();
  const searchKey = normalizeText(search);
  const matches = new Uint8Array(table.slotCount);
  for (const slot of tracks.slots) {
    const matchesSearch =
      !search || table.getTextKeys(slot).searchKeys.some((key) => key.includes(searchKey));
    if (matchesSearch && (!subset || SUBSET_PREDICATES[subset](tracks, slot))) matches[slot] = 1;
  }
  return matches;
}

/** Returns the element of `slots` whose whole id or label is the search text. */
function findExactMatch(tracks: FilteredTracks, slots: number[] | Uint32Array): number | undefined {
  const { id, label } = tracks.table;
  const search = tracks.request.query.search.trim();
  const lowerCaseSearch = search.toLowerCase();
  const searchKey = normalizeText(search);
  if (!search) return undefined;
  return (
    slots.find((slot) => id[slot] === search) ??
    slots.find((slot) => label[slot] === search) ??
    slots.find((slot) =>
      [id[slot], label[slot]].some((text) => text.toLowerCase() === lowerCaseSearch),
    ) ??
    slots.find((slot) => tracks.table.getTextKeys(slot).searchKeys.includes(searchKey))
  );
}

/** Unknown values sort last in both directions. */
function createComparator(
  tracks: FilteredTracks,
  key: SortKey,
  sign: number,
): (left: number, right: number) => number {
  const { table } = tracks;
  if (key === "name") {
    const names = table.id.map((_, slot) => table.getTextKeys(slot).sortKey);
    return (left, right) =>
      names[left] === names[right] ? 0 : names[left] < names[right] ? -sign : sign;
  }
  const getValue = {
    type: (slot: number) =>
      (AFFILIATION_RANKS[table.affiliation[slot]] +
        (tracks.isExercise(slot) ? AFFILIATION_RANKS.length : 0)) *
        4 +
      ((table.domain[slot] + 3) % 4),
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
