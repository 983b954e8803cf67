import type { TrackTable } from "./track-table";

/** A merged track can keep the position of one source while another's is this much later. */
const MAX_CLOCK_DIFFERENCE_MILLIS = 5000;

/**
 * Knows the primary of each merged id. A post that is behind sends an alias as a track, and one that
 * is ahead never drops it, so the table can hold both.
 */
export class AliasIndex {
  private readonly primaryIdByAlias = new Map<string, string>();
  /** The aliases that can also be present as tracks. */
  private readonly contestedIds = new Set<string>();

  constructor(private readonly table: TrackTable) {}

  /** Call it after the attributes of the saved track in `slot` have been set. */
  recordTrack(slot: number): void {
    const id = this.table.id[slot];
    if (this.primaryIdByAlias.has(id)) this.contestedIds.add(id);
    for (const aliasId of this.table.details[slot].merged_ids ?? []) {
      this.primaryIdByAlias.set(aliasId, id);
      this.contestedIds.add(aliasId);
    }
  }

  /** Call it before the attributes of the saved track in `slot` are replaced or freed. */
  forgetTrack(slot: number): void {
    for (const aliasId of this.table.details[slot].merged_ids ?? []) {
      if (this.primaryIdByAlias.get(aliasId) === this.table.id[slot])
        this.primaryIdByAlias.delete(aliasId);
    }
  }

  /** Returns the id of the live track that `aliasId` is merged into. */
  findPrimaryId(aliasId: string): string | undefined {
    const { table } = this;
    const primarySlot = table.findLiveSlot(this.primaryIdByAlias.get(aliasId) ?? "");
    if (primarySlot === undefined) return undefined;
    const aliasSlot = table.findLiveSlot(aliasId);
    const isSeparated =
      aliasSlot !== undefined &&
      table.observedAt[aliasSlot] > table.observedAt[primarySlot] + MAX_CLOCK_DIFFERENCE_MILLIS;
    return isSeparated ? undefined : table.id[primarySlot];
  }

  hideAliases(): void {
    for (const id of this.contestedIds) {
      const slot = this.table.findLiveSlot(id);
      if (slot === undefined || !this.primaryIdByAlias.has(id)) this.contestedIds.delete(id);
      else if (this.findPrimaryId(id) !== undefined) this.table.hidden[slot] = 1;
    }
  }
}
