// Converts the API's JSON tracks to the values of the table.

import { AFFILIATIONS, DOMAINS, type Track } from "../api/types";
import { AFFILIATION_AMENDED_FLAG, LABEL_AMENDED_FLAG, type Observation } from "./stream-decoder";
import type { TrackAttributes } from "./track-table";

export function getJsonObservation(track: Track): Observation {
  return {
    observedAt: track.observed_at,
    latitude: track.lat,
    longitude: track.lon,
    altitude: track.alt_m ?? NaN,
    speed: track.speed_mps ?? NaN,
    course: track.course_deg ?? NaN,
  };
}

/** The result has no owner, epoch or shard. */
export function getJsonAttributes(track: Track): TrackAttributes {
  return {
    owner: "",
    epoch: 0,
    shard: 0,
    label: track.label ?? "",
    domain: DOMAINS.indexOf(track.domain),
    affiliation: AFFILIATIONS.indexOf(track.affiliation),
    flags:
      (track.amended?.includes("affiliation") ? AFFILIATION_AMENDED_FLAG : 0) |
      (track.amended?.includes("label") ? LABEL_AMENDED_FLAG : 0),
    details: track,
  };
}
