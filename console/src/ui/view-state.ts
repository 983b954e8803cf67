import { toLatitude, toLongitude, toWorldX, toWorldY } from "../map/viewport";
import { SORT_KEYS, SUBSETS, type ListQuery } from "../picture/messages";
import { formatFilter, parseFilter, type TrackFilter } from "../picture/track-filter";

/** Everything that the URL's fragment holds. */
export interface ViewState {
  /** The centre in world coordinates, or null to fit the tracks. */
  camera: { x: number; y: number; zoom: number } | null;
  filter: TrackFilter;
  query: ListQuery;
  selectedId: string | null;
  /** Whether the map keeps the selected track in its centre. */
  isFollowing: boolean;
  showsCluster: boolean;
  /** The time of the playback, or null for the live picture. */
  playbackMillis: number | null;
}

export function parseViewState(fragment: string): ViewState {
  const parameters = new URLSearchParams(fragment.replace(/^#/, ""));
  const [zoom, latitude, longitude] = (parameters.get("map") ?? "").split("/").map(Number);
  const sort = parameters.get("sort") ?? "";
  return {
    camera: Number.isFinite(zoom + latitude + longitude)
      ? { x: toWorldX(longitude), y: toWorldY(latitude), zoom }
      : null,
    filter: parseFilter(parameters),
    query: {
      search: parameters.get("search") ?? "",
      sortKey: SORT_KEYS.find((key) => key === sort.replace(/^-/, "")) ?? "type",
      descending: sort.startsWith("-"),
      subset: SUBSETS.find((subset) => parameters.has(subset)) ?? null,
    },
    selectedId: parameters.get("track"),
    isFollowing: parameters.has("follow"),
    showsCluster: parameters.has("cluster"),
    playbackMillis: /^\d{1,15}$/.test(parameters.get("at") ?? "")
      ? Number(parameters.get("at"))
      : null,
  };
}

export function formatViewState({
  camera,
  filter,
  query,
  selectedId,
  isFollowing,
  showsCluster,
  playbackMillis,
}: ViewState): string {
  const sort = (query.descending ? "-" : "") + query.sortKey;
  const parameters = new URLSearchParams({
    ...(camera && {
      map: `${camera.zoom.toFixed(2)}/${toLatitude(camera.y).toFixed(5)}/${toLongitude(camera.x).toFixed(5)}`,
    }),
    ...formatFilter(filter),
    ...(query.search && { search: query.search }),
    ...(sort !== "type" && { sort }),
    ...(query.subset && { [query.subset]: "1" }),
    ...(selectedId && { track: selectedId }),
    ...(isFollowing && { follow: "1" }),
    ...(showsCluster && { cluster: "1" }),
    ...(playbackMillis !== null && { at: String(playbackMillis) }),
  });
  return `#${parameters.toString().replaceAll("%2F", "/").replaceAll("%2C", ",")}`;
}
