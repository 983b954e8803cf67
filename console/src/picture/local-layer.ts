import {
  ALERT_KINDS,
  DOMAINS,
  isHostileOrSuspect,
  type Alert,
  type LocalContact,
  type TrackDetails,
} from "../api/types";
import { toWorldX, toWorldY } from "../map/viewport";
import { getAlertTimes } from "./alert-times";
import { getJsonAttributes, getJsonObservation } from "./json-track";
import type { ContactSummary, DetachedMark, SceneRequest } from "./messages";
import { EXERCISE_TRAIT, LOCAL_TRAIT, type TrackAttributes, type TrackTable } from "./track-table";

/** As at a post: a stale contact stays this long, and an alert lasts a day. */
const STALE_RETENTION_MILLIS = 5 * 60_000;
const ALERT_RETENTION_MILLIS = 24 * 3_600_000;
/** An ended contact keeps its slot, so that a held row of the list can find the saved track. */
const SLOT_RETENTION_MILLIS = 60_000;

interface Entry {
  slot: number;
  contact: LocalContact;
  /** The post that the console has lost, if this is its last copy of that post's contact. */
  retainedFrom: string | null;
  hasEnded: boolean;
  freeAtMillis: number | null;
  /** The version of the saved track that the slot was filled with: 0 for none, and -1 if it is due. */
  appliedVersion: number;
}

/**
 * Lays the unsaved state of ids over the saved tracks, with one symbol per id. A contact has a slot
 * of its own, so it never changes the saved track that it hides.
 */
export class LocalLayer {
  private readonly entryById = new Map<string, Entry>();

  /** `getDropMillis` returns when the track in a slot was dropped, or -Infinity. */
  constructor(
    private readonly table: TrackTable,
    private readonly getDropMillis: (slot: number) => number,
  ) {}

  findEntry(slot: number): Readonly<Entry> | undefined {
    const entry = this.entryById.get(this.table.id[slot]);
    return entry?.slot === slot ? entry : undefined;
  }

  setContact(contact: LocalContact): void {
    const id = contact.track_id;
    const held = this.entryById.get(id);
    // Another post can know less than the one that the console has lost.
    if (held?.retainedFrom && !held.hasEnded && held.contact.observed_at > contact.observed_at) {
      if (!hasUnsavedAlert(contact)) return;
    }
    const slot = held?.slot ?? this.table.allocateSlot(id, true);
    this.entryById.set(id, {
      slot,
      contact,
      retainedFrom: null,
      hasEnded: false,
      freeAtMillis: null,
      appliedVersion: -1,
    });
  }

  /** The current post cannot end a contact that came from another. */
  endContact(id: string): void {
    const entry = this.entryById.get(id);
    if (entry && !entry.retainedFrom) entry.hasEnded = true;
  }

  /** Keeps the contacts of `post`, which can be destroyed or restart without them. */
  retainContacts(post: string): void {
    for (const entry of this.entryById.values()) entry.retainedFrom ??= post;
  }

  /** No post ends a retained contact, so the console applies its operator's drop itself. */
  dropRetainedContact(id: string, timeMillis: number): void {
    const entry = this.entryById.get(id);
    if (entry?.retainedFrom && getLatestMillis(entry.contact) <= timeMillis) entry.hasEnded = true;
  }

  /** Decides for each id whether the table shows its contact or its saved track. */
  resolveContacts(request: SceneRequest): void {
    const { table } = this;
    table.hidden.fill(0);
    for (const [id, entry] of this.entryById) {
      const savedSlot = table.findSlot(id);
      const isCovered = savedSlot !== undefined && this.isCovered(entry, savedSlot);
      if (entry.retainedFrom) entry.hasEnded ||= isCovered || isExpired(entry.contact, request);
      const liveSlot = savedSlot !== undefined && table.present[savedSlot] ? savedSlot : null;
      const isMarkOnly =
        entry.contact.detached && liveSlot !== null && !hasUnsavedAlert(entry.contact);
      const isShown = !entry.hasEnded && !isCovered && !isMarkOnly;
      if (isShown) this.fillSlot(entry, savedSlot);
      if (isShown && liveSlot !== null) table.hidden[liveSlot] = 1;
      table.present[entry.slot] = Number(isShown);
      if (!entry.hasEnded) continue;
      entry.freeAtMillis ??= request.timeMillis + SLOT_RETENTION_MILLIS;
      if (request.timeMillis < entry.freeAtMillis) continue;
      table.freeSlot(entry.slot, true);
      this.entryById.delete(id);
    }
  }

  /** Describes the contacts that have a symbol, or would have without the filter. */
  getSummary(): ContactSummary {
    const entries = [...this.entryById.values()].filter(({ slot }) => this.table.isShown(slot));
    const retainedPosts = entries.flatMap(({ retainedFrom }) => retainedFrom ?? []);
    return {
      count: entries.length,
      hostileCount: entries.filter(
        ({ slot }) =>
          isHostileOrSuspect(this.table.affiliation[slot]) &&
          !(this.table.traits[slot] & EXERCISE_TRAIT),
      ).length,
      retainedCount: retainedPosts.length,
      retainedPosts: [...new Set(retainedPosts)],
      sinceMillis: entries.reduce(
        (first, { contact }) => Math.min(first, contact.unsaved_since ?? Infinity),
        Infinity,
      ),
    };
  }

  /** Returns the positions that stayed unsaved, of the tracks whose slots pass `isIncluded`. */
  getDetachedMarks(isIncluded: (slot: number) => boolean): DetachedMark[] {
    const { table } = this;
    return [...this.entryById].flatMap(([id, { contact, hasEnded }]) => {
      const slot = contact.detached && !hasEnded ? table.findShownSlot(id) : undefined;
      if (slot === undefined || !isIncluded(slot) || table.observedAt[slot] >= contact.observed_at)
        return [];
      return {
        id,
        name: table.label[slot] || id,
        observedAt: contact.observed_at,
        position: { x: toWorldX(contact.lon), y: toWorldY(contact.lat) },
        trackPosition: { x: table.worldX[slot], y: table.worldY[slot] },
      };
    });
  }

  /** Whether the saved track, or its drop, leaves the contact nothing to add. */
  private isCovered({ contact, retainedFrom }: Entry, savedSlot: number): boolean {
    const { table } = this;
    const savedMillis = table.observedAt[savedSlot];
    if (!table.present[savedSlot]) {
      const latestMillis = getLatestMillis(contact);
      return latestMillis <= Math.max(savedMillis, this.getDropMillis(savedSlot));
    }
    if (getAddedAlerts(contact, table.details[savedSlot]).length > 0) return false;
    // With an equal position, the current post's contact can still add an unsaved identity.
    return (
      savedMillis > contact.observed_at ||
      (savedMillis === contact.observed_at && !(contact.known && !retainedFrom))
    );
  }

  /** Returns the contact's attributes, with what the console knows and the contact's post may not. */
  private joinAttributes(
    { contact, retainedFrom }: Entry,
    savedSlot: number | undefined,
  ): TrackAttributes {
    const own = getJsonAttributes(contact);
    if (savedSlot === undefined) return own;
    const saved = this.table.getAttributes(savedSlot);
    const isLive = this.table.present[savedSlot] === 1;
    const hasSavedIdentity =
      (isLive && (!contact.known || retainedFrom !== null)) ||
      (saved.details.amended_at ?? 0) > (contact.amended_at ?? 0);
    const { details, ...identity } = hasSavedIdentity ? saved : own;
    const liveDetails = isLive ? saved.details : {};
    const alerts = [...(liveDetails.alerts ?? []), ...getAddedAlerts(contact, liveDetails)].sort(
      (first, second) => ALERT_KINDS.indexOf(first.kind) - ALERT_KINDS.indexOf(second.kind),
    );
    const { source, withdrawn, undated } = contact;
    return {
      ...identity,
      owner: saved.owner,
      epoch: saved.epoch,
      shard: saved.shard,
      details: {
        ...details,
        source,
        withdrawn,
        undated,
        alerts: alerts.length > 0 ? alerts : undefined,
      },
    };
  }

  private fillSlot(entry: Entry, savedSlot: number | undefined): void {
    const { table } = this;
    const { slot, contact } = entry;
    const liveSlot = savedSlot !== undefined && table.present[savedSlot] ? savedSlot : null;
    const version = liveSlot === null ? 0 : table.version[liveSlot];
    if (version === entry.appliedVersion) return;
    table.version[slot] = entry.appliedVersion = version;
    table.setAttributes(slot, this.joinAttributes(entry, savedSlot));
    table.traits[slot] |= LOCAL_TRAIT;
    if (
      liveSlot !== null &&
      (contact.detached || table.observedAt[liveSlot] > contact.observed_at)
    ) {
      table.setQuality(slot, table.quality[liveSlot]);
      table.setObservation(slot, table.getObservation(liveSlot));
      return;
    }
    table.setQuality(slot, contact);
    table.setObservation(slot, getJsonObservation(contact));
  }
}

function hasUnsavedAlert(contact: LocalContact): boolean {
  return getAddedAlerts(contact, {}).length > 0;
}

/** Returns the contact's unsaved alerts, except those that `saved` has or that its drop has ended. */
function getAddedAlerts({ alerts = [], known }: LocalContact, saved: TrackDetails): Alert[] {
  return alerts.filter(
    ({ unsaved, kind, alerted_at: alertedAt = Infinity }) =>
      (unsaved ?? !known) &&
      alertedAt > (saved.dropped_at ?? 0) &&
      !saved.alerts?.some((other) => other.kind === kind),
  );
}

function getLatestMillis(contact: LocalContact): number {
  return Math.max(contact.observed_at, ...getAlertTimes(contact, 0));
}

function isExpired(contact: LocalContact, { timeMillis, staleAfterMillis }: SceneRequest): boolean {
  if (hasUnsavedAlert(contact))
    return timeMillis > getLatestMillis(contact) + ALERT_RETENTION_MILLIS;
  const validityMillis =
    (contact.valid_s ?? 0) * 1000 || staleAfterMillis[DOMAINS.indexOf(contact.domain)];
  return timeMillis > contact.observed_at + validityMillis + STALE_RETENTION_MILLIS;
}
