import { computeGeodesic, getGreatCirclePath, type Coordinates } from "../map/geodesy";
import type { MapView } from "../map/map-view";
import { toLatitude, toLongitude, type Point } from "../map/viewport";
import type { Scene } from "../picture/messages";
import { FRESH } from "../picture/track-age";
import { getElement, setTextById } from "./dom";
import { formatBearing, formatDuration, formatInteger, formatMgrs, formatRange } from "./format";
import { hasFix } from "./track-text";

const METRES_PER_NAUTICAL_MILE = 1852;
const MILS_PER_TURN = 6400;

interface Endpoint {
  /** Null for a point on the map. */
  trackId: string | null;
  /** Null while the scene lacks the track. */
  coordinates: Coordinates | null;
  description: string;
}

/** Measures range and bearing between two tracks or points. An end on a track moves with it. */
export class MeasureTool {
  private readonly card = getElement("measure", HTMLElement);
  private endpoints: Endpoint[] = [];
  private endpointsBeforeClick: Endpoint[] = [];

  constructor(private readonly map: MapView) {
    getElement("measure-close", HTMLElement).onclick = () => this.close();
  }

  get isOpen(): boolean {
    return !this.card.hidden;
  }

  get trackIds(): string[] {
    return this.endpoints.flatMap(({ trackId }) => trackId ?? []);
  }

  /** Starts at the track with `trackId`, or else at the next click. */
  open(trackId: string | null): void {
    this.card.hidden = false;
    this.endpoints = [];
    if (trackId !== null) this.addTrack(trackId);
    this.showMeasurement();
  }

  close(): void {
    this.card.hidden = true;
    this.endpoints = [];
    this.showMeasurement();
  }

  addTrack(trackId: string): void {
    this.addEndpoint({ trackId, coordinates: null, description: trackId });
  }

  /** `position` is in world coordinates. */
  addPoint(position: Point): void {
    const [latitude, longitude] = [toLatitude(position.y), toLongitude(position.x)];
    const description = formatMgrs(latitude, longitude);
    this.addEndpoint({ trackId: null, coordinates: { latitude, longitude }, description });
  }

  /** The first click of a double click sets no end. */
  cancelClick(): void {
    this.endpoints = this.endpointsBeforeClick;
    this.showMeasurement();
  }

  /** An end without a track in the picture has no position, so nothing is measured. */
  showTracks(tracks: Scene["watchedTracks"]): void {
    for (const endpoint of this.endpoints) {
      const track = tracks.get(endpoint.trackId ?? "");
      if (track === undefined) continue;
      if (track === null || !hasFix(track)) {
        endpoint.coordinates = null;
        endpoint.description = `${endpoint.trackId} (${track ? "position unknown" : "not in this picture"})`;
        continue;
      }
      const age = `${formatDuration(track.ageMillis)} old`;
      const qualifier = track.isIncluded
        ? track.ageClass === FRESH
          ? ""
          : age
        : `no longer shown, ${age}`;
      endpoint.coordinates = track;
      endpoint.description = (track.label || track.id) + (qualifier && ` (${qualifier})`);
    }
    if (this.isOpen) this.showMeasurement();
  }

  /** A third end replaces the second. */
  private addEndpoint(endpoint: Endpoint): void {
    this.endpointsBeforeClick = this.endpoints;
    this.endpoints = [...this.endpoints.slice(0, 1), endpoint];
    this.showMeasurement();
  }

  private showMeasurement(): void {
    const [start, end] = [this.endpoints.at(0), this.endpoints.at(1)];
    const [from, to] = [start?.coordinates, end?.coordinates];
    const geodesic = from && to ? computeGeodesic(from, to) : undefined;
    const describeBearing = (degrees = NaN) =>
      Number.isNaN(degrees)
        ? ""
        : `${formatBearing(degrees)} true · ${Math.round((degrees / 360) * MILS_PER_TURN) % MILS_PER_TURN} mils`;
    const miles = (geodesic?.rangeMetres ?? NaN) / METRES_PER_NAUTICAL_MILE;
    const range = geodesic
      ? `${formatRange(geodesic.rangeMetres)} · ${miles < 100 ? miles.toFixed(1) : formatInteger(miles)} NM`
      : "";
    const prompt = "Click a track or the map.";
    setTextById("measure-from", start?.description ?? prompt);
    setTextById("measure-to", end?.description ?? (start ? prompt : ""));
    setTextById("measure-range", geodesic === null ? "The ends are antipodal." : range);
    setTextById("measure-bearing", describeBearing(geodesic?.bearing));
    setTextById("measure-back-bearing", describeBearing(geodesic?.backBearing));
    getElement("measure-toggle", HTMLElement).ariaPressed = String(this.isOpen);
    const text = geodesic?.rangeMetres
      ? `${formatRange(geodesic.rangeMetres)} ${formatBearing(geodesic.bearing)}`
      : "";
    this.map.setMeasurement(
      from ? { path: getGreatCirclePath(from, (geodesic && to) ?? from), text } : null,
    );
  }
}
