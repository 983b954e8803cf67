import { FilteredTracks } from "./filtered-tracks";
import { buildGeometry } from "./map-geometry";
import type { Absence, Scene, SceneRequest, StreamHealth, TrailPoint } from "./messages";
import type { Picture } from "./picture";
import { isLoading } from "./stream-connection";
import { isFilterActive } from "./track-filter";
import type { TrackList } from "./track-list";

const OWNERLESS_SAMPLE_COUNT = 3;

export function buildScene(
  picture: Picture,
  list: TrackList,
  request: SceneRequest,
  health: StreamHealth,
): Scene {
  const startMillis = performance.now();
  const { table } = picture;
  const tracks = new FilteredTracks(picture, request);
  const ownerlessSlots = request.ownerlessShards.length
    ? tracks.slots.filter((slot) => tracks.isOwnerless(slot))
    : [];
  const selectedSlot = table.findShownSlot(request.selectedId ?? "");
  const isSelectedShown = selectedSlot !== undefined && tracks.includesSlot(selectedSlot);
  return {
    geometry: buildGeometry(tracks),
    countByAgeClass: tracks.countByAgeClass,
    ownerlessCount: ownerlessSlots.length,
    ownerlessSampleIds: Array.from(
      ownerlessSlots.slice(0, OWNERLESS_SAMPLE_COUNT),
      (slot) => table.id[slot],
    ),
    alerts: Array.from(tracks.taggedAlertSlots, (slot) => tracks.getView(slot)),
    realAlerts: tracks.summarizeAlerts(false),
    exerciseAlerts: tracks.summarizeAlerts(true),
    contacts: picture.localLayer.getSummary(),
    list: list.getPage(tracks, isLoading(health)),
    selectedId: request.selectedId,
    selected: isSelectedShown
      ? { track: tracks.getView(selectedSlot), trail: getTrail(tracks, selectedSlot) }
      : null,
    absence: isSelectedShown ? null : getAbsence(picture, request, selectedSlot),
    watchedTracks: new Map(
      request.watchedIds.map((id) => {
        const slot = table.findShownSlot(picture.aliases.findPrimaryId(id) ?? id);
        // A slot of a playback keeps the values of another time, which can be a later one.
        const isKnown = slot !== undefined && (table.present[slot] || picture.findRemoval(slot));
        return [id, isKnown ? tracks.getView(slot) : null];
      }),
    ),
    health,
    buildMillis: performance.now() - startMillis,
  };
}

/** The trail of a local contact continues that of its saved track. */
function getTrail(tracks: FilteredTracks, slot: number): TrailPoint[] {
  const savedSlot = tracks.isLocal(slot) ? tracks.findSavedSlot(slot) : null;
  return [savedSlot ?? [], slot].flat().flatMap((trailSlot) => tracks.table.getTrail(trailSlot));
}

function getAbsence(picture: Picture, request: SceneRequest, slot: number | undefined): Absence {
  const primaryId =
    request.selectedId === null ? undefined : picture.aliases.findPrimaryId(request.selectedId);
  if (primaryId !== undefined) return { cause: "merged", primaryId };
  if (slot === undefined) return { cause: "missing" };
  const removal = picture.findRemoval(slot);
  if (removal?.drop) {
    const { isExpired, isUnshared, droppedAtMillis } = removal.drop;
    return {
      cause: isExpired ? "expired" : isUnshared ? "unshared" : "dropped",
      timeMillis:
        (isExpired || isUnshared ? 0 : droppedAtMillis) || removal.timeMillis || request.timeMillis,
      wasAlert: picture.table.isActiveAlert(slot),
    };
  }
  const isFiltered =
    (picture.table.present[slot] === 1 || removal?.type === "leave") &&
    isFilterActive(request.filter);
  return { cause: isFiltered ? "filtered" : "missing" };
}
