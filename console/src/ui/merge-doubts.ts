// Finds what speaks against two tracks being one object. No DOM access.

import { AFFILIATIONS, BASE_AFFILIATIONS, type Domain, type Track } from "../api/types";
import { computeGeodesic } from "../map/geodesy";
import { formatName, formatRange } from "./format";

/** Two sensors can disagree by this much without stating so. */
const MAX_BIAS_METRES = 2000;
const MAX_DEVIATIONS = 3;
/** For a track that states no speed. */
const USUAL_SPEEDS_MPS: Record<Domain, number> = { unknown: 300, air: 300, land: 30, sea: 15 };

/** Returns one sentence for each contradiction. */
export function findMergeDoubts(first: Track, second: Track): string[] {
  const tracks = [first, second];
  const [from, to] = tracks.map(({ lat, lon }) => ({ latitude: lat, longitude: lon }));
  const rangeMetres = computeGeodesic(from, to)?.rangeMetres ?? Infinity;
  const speed = Math.max(
    ...tracks.map((track) => track.speed_mps ?? USUAL_SPEEDS_MPS[track.domain]),
  );
  const reachMetres =
    MAX_BIAS_METRES +
    MAX_DEVIATIONS * ((first.accuracy_m ?? 0) + (second.accuracy_m ?? 0)) +
    (speed * Math.abs(first.observed_at - second.observed_at)) / 1000;
  const contradict = (getValue: (track: Track) => string | undefined) =>
    new Set(tracks.map(getValue).filter((value) => value && value !== "unknown")).size > 1;
  return [
    rangeMetres > reachMetres &&
      `They are ${Number.isFinite(rangeMetres) ? formatRange(rangeMetres) : "half the earth"} apart.`,
    contradict(
      ({ affiliation }) => AFFILIATIONS[BASE_AFFILIATIONS[AFFILIATIONS.indexOf(affiliation)]],
    ) &&
      `One is ${formatName(first.affiliation)}, and the other ${formatName(second.affiliation)}.`,
    contradict(({ domain }) => domain) && `Their domains are ${first.domain} and ${second.domain}.`,
    contradict((track) => track.icao_address) && "Their ICAO addresses differ.",
  ].filter((doubt) => typeof doubt === "string");
}
