import {
  ALERT_KINDS,
  DOMAINS,
  isHostileOrSuspect,
  type Alert,
  type LocalContact,
  type TrackDetails,
} from "../api/types";
import { getAlertTimes } from "./alert-times";
import type { AliasIndex } from "./alias-index";
import { getJsonAttributes, getJsonObservation } from "./json-track";
import type { ContactSummary, RetainedAlert, SceneRequest } from "./messages";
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
  /** Whether that post no longer has the contact, so that only a retained alert keeps it. */
  isMissingAtPost: boolean;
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
    private readonly aliases: AliasIndex,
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
    // A post's contact says nothing about an alert that the post has lost or never had.
    const retainedAlerts = getRetainedAlerts(held).filter(
      ({ kind }) => !contact.alerts?.some((alert) => alert.kind === kind),
    );
    this.entryById.set(id, {
      slot,
      contact: replaceAlerts(contact, [...(contact.alerts ?? []), ...retainedAlerts]),
      retainedFrom: null,
      hasEnded: false,
      isMissingAtPost: false,
      freeAtMillis: null,
      appliedVersion: -1,
    });
  }

  /** The current post cannot end a contact that came from another. */
  endContact(id: string): void {
    const entry = this.entryById.get(id);
    if (!entry || entry.retainedFrom) return;
    removeAlerts(entry, (alert) => !alert.retainedFrom);
    entry.retainedFrom = getRetainedAlerts(entry).at(0)?.retainedFrom ?? null;
    entry.hasEnded = entry.retainedFrom === null;
  }

  /** Keeps the contacts of `post`, which can be destroyed or restart without them. */
  retainContacts(post: string): void {
    for (const entry of this.entryById.values()) {
      entry.retainedFrom ??= post;
      const alerts = getAddedAlerts(entry.contact, {});
      setAlerts(
        entry,
        alerts.map((alert) => ({ retainedFrom: post, ...alert, unsaved: true })),
      );
    }
  }

  /** A new stream of `post` has sent all of its contacts, so the others from it have ended. */
  endMissingContacts(post: string): void {
    for (const entry of this.entryById.values())
      entry.isMissingAtPost ||= entry.retainedFrom === post;
  }

  /** No other post ends a retained contact, so the console applies its operator's drop itself. */
  dropRetainedContact(id: string, timeMillis: number): void {
    const entry = this.entryById.get(id);
    if (!entry) return;
    removeAlerts(entry, (alert) => !!alert.retainedFrom && (alert.alerted_at ?? 0) <= timeMillis);
    if (entry.retainedFrom && getLatestMillis(entry.contact) <= timeMillis) entry.hasEnded = true;
  }

  /** Its post no longer has the alert. Unless `isCertain`, that post can have lost it. */
  endRetainedAlert({ trackId, kind, post }: RetainedAlert, isCertain: boolean): void {
    const entry = this.entryById.get(trackId);
    if (!entry) return;
    const alerts = (entry.contact.alerts ?? []).flatMap((alert): Alert[] => {
      if (alert.kind !== kind || alert.retainedFrom !== post) return [alert];
      return isCertain ? [] : [{ ...alert, order_uncertain: true }];
    });
    setAlerts(entry, alerts);
  }

  /** Decides for each id whether the table shows its contact or its saved track. */
  resolveContacts(request: SceneRequest): void {
    const { table } = this;
    for (const [id, entry] of this.entryById) {
      const savedSlot = table.findSlot(id);
      const coveringSlot = table.findSlot(this.aliases.findPrimaryId(id) ?? id);
      if (coveringSlot !== undefined && table.present[coveringSlot]) {
        // The saved track decides when an alert that it has shown ends.
        const { alerts } = table.details[coveringSlot];
        if (alerts)
          removeAlerts(
            entry,
            ({ kind, retainedFrom }) =>
              !!retainedFrom && alerts.some((saved) => saved.kind === kind),
          );
      }
      const isCovered = coveringSlot !== undefined && this.isCovered(entry, coveringSlot);
      if (entry.retainedFrom) entry.hasEnded ||= isCovered || isExpired(entry.contact, request);
      if (entry.isMissingAtPost) entry.hasEnded ||= getRetainedAlerts(entry).length === 0;
      const liveSlot = table.findLiveSlot(id) ?? null;
      const isShown = !entry.hasEnded && !isCovered;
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
      retainedAlerts: entries.flatMap(({ contact: { track_id: trackId, alerts = [] } }) =>
        alerts.flatMap(({ kind, retainedFrom: post, order_uncertain: isUncertain }) =>
          post && !isUncertain ? { trackId, kind, post } : [],
        ),
      ),
      sinceMillis: entries.reduce(
        (first, { contact }) => Math.min(first, contact.unsaved_since ?? Infinity),
        Infinity,
      ),
    };
  }

  /** Whether the saved track, or its drop, leaves the contact nothing to add. */
  private isCovered({ contact, retainedFrom }: Entry, savedSlot: number): boolean {
    const { table } = this;
    const savedMillis = table.observedAt[savedSlot];
    // A drop ends only the alerts that were shown with it.
    if (getAddedAlerts(contact, table.details[savedSlot]).length > 0) return false;
    if (!table.present[savedSlot]) {
      const latestMillis = getLatestMillis(contact);
      return latestMillis <= Math.max(savedMillis, this.getDropMillis(savedSlot));
    }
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
    const addedAlerts = getAddedAlerts(contact, liveDetails);
    const { alerts } = replaceAlerts(contact, [...(liveDetails.alerts ?? []), ...addedAlerts]);
    // The symbol has values of both. A simulated one never disguises the other's real alert.
    const hasRealAlert =
      (addedAlerts.length > 0 && !contact.exercise) ||
      (liveDetails.alerts !== undefined && !liveDetails.exercise);
    const markings = [contact.marking, details.marking].flatMap((text) => text?.split(" + ") ?? []);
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
        alerts,
        exercise: hasRealAlert ? undefined : (contact.exercise ?? details.exercise),
        marking: [...new Set(markings)].join(" + ") || undefined,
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
    if (liveSlot !== null && table.observedAt[liveSlot] > contact.observed_at) {
      table.setQuality(slot, table.quality[liveSlot]);
      table.setObservation(slot, table.getObservation(liveSlot));
      return;
    }
    table.setQuality(slot, contact);
    table.setObservation(slot, getJsonObservation(contact));
  }
}

function replaceAlerts(contact: LocalContact, alerts: Alert[]): LocalContact {
  const sorted = alerts.toSorted(
    (first, second) => ALERT_KINDS.indexOf(first.kind) - ALERT_KINDS.indexOf(second.kind),
  );
  return { ...contact, alerts: sorted.length > 0 ? sorted : undefined };
}

function setAlerts(entry: Entry, alerts: Alert[]): void {
  entry.contact = replaceAlerts(entry.contact, alerts);
  entry.appliedVersion = -1;
}

function removeAlerts(entry: Entry, matches: (alert: Alert) => boolean): void {
  const { alerts } = entry.contact;
  if (alerts?.some(matches))
    setAlerts(
      entry,
      alerts.filter((alert) => !matches(alert)),
    );
}

function getRetainedAlerts(entry: Entry | undefined): Alert[] {
  const alerts = entry?.hasEnded ? [] : (entry?.contact.alerts ?? []);
  return alerts.filter((alert) => alert.retainedFrom);
}

function hasUnsavedAlert(contact: LocalContact): boolean {
  return getAddedAlerts(contact, {}).length > 0;
}

/** Returns the contact's unsaved alerts, except those that `saved` has. */
function getAddedAlerts({ alerts = [], known }: LocalContact, saved: TrackDetails): Alert[] {
  return alerts.filter(
    ({ unsaved, kind }) =>
      (unsaved ?? !known) && !saved.alerts?.some((other) => other.kind === kind),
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
