import type { PostClient } from "../api/post-client";
import type { ShardEntry } from "../api/types";
import type { MapView } from "../map/map-view";
import type { Scene } from "../picture/messages";
import { isFilterActive, NO_FILTER } from "../picture/track-filter";
import { showAbsence, showDetails } from "./detail-panel";
import { getElement } from "./dom";
import { describeAbsence } from "./track-text";
import type { ViewState } from "./view-state";
import type { ViewStore } from "./view-store";

/** Shows the selected track in the detail panel, and keeps it visible on the map. */
export class Selection {
  /** The selected track, if the picture shows it. */
  shownId: string | null = null;
  private stateBeforeClick: Partial<ViewState> = {};
  /** Whether the next scene moves the map to the track if it is out of view. */
  private isRevealPending = false;
  /** The map does not move the track away from a panel that the operator has panned it under. */
  private hasPanned = false;
  /** The selected track while the filter hides it. The stream then does not report its drop. */
  private filteredId: string | null = null;
  /** The same id, once the post has said that it lacks the track. */
  private missingId: string | null = null;

  constructor(
    private readonly store: ViewStore,
    private readonly map: MapView,
  ) {
    getElement("detail-close", HTMLElement).onclick = () => this.selectTrack(null);
    getElement("detail-follow", HTMLElement).onclick = () => this.toggleFollowing();
    getElement("detail-filter-reset", HTMLElement).onclick = () => {
      this.isRevealPending = true;
      store.updateFilter(NO_FILTER);
    };
  }

  selectTrack(selectedId: string | null): void {
    const { state } = this.store;
    this.isRevealPending = true;
    this.hasPanned = false;
    this.shownId = selectedId;
    this.store.updateState({
      selectedId,
      isFollowing: state.isFollowing && selectedId === state.selectedId,
    });
  }

  /** Selects as `selectTrack` does, so that `cancelClick` can restore the earlier selection. */
  selectByClick(trackId: string | null): void {
    const { selectedId, isFollowing } = this.store.state;
    this.stateBeforeClick = { selectedId, isFollowing };
    this.selectTrack(trackId);
  }

  cancelClick(): void {
    this.isRevealPending = false;
    this.store.updateState(this.stateBeforeClick);
    this.stateBeforeClick = {};
  }

  toggleFollowing(): void {
    const { selectedId, isFollowing } = this.store.state;
    this.store.updateState({ isFollowing: selectedId !== null && !isFollowing });
  }

  onPan(): void {
    this.hasPanned = true;
    this.store.updateState({ isFollowing: false });
  }

  /** The operator has zoomed, or the URL has set the camera. */
  onCameraChosen(): void {
    this.hasPanned = true;
  }

  async checkFilteredTrack(client: PostClient): Promise<void> {
    const trackId = this.filteredId;
    const isMissing =
      trackId !== null && (await client.findTrack(trackId).catch(() => undefined)) === null;
    this.missingId = isMissing ? trackId : null;
  }

  /** Requires a scene that was built for the current selection. */
  showScene(scene: Scene, shards: ShardEntry[], timeMillis: number): void {
    const { selectedId, selected } = scene;
    this.shownId = selected?.track.id ?? null;
    this.filteredId = scene.absence?.cause === "filtered" ? selectedId : null;
    const isMissing = this.filteredId !== null && this.filteredId === this.missingId;
    const absence: Scene["absence"] = isMissing ? { cause: "missing" } : scene.absence;
    const { filter, isFollowing } = this.store.state;
    const canBeFiltered =
      !isMissing &&
      isFilterActive(filter) &&
      (absence?.cause === "filtered" || absence?.cause === "missing");
    getElement("details", HTMLElement).hidden = selectedId === null;
    getElement("detail-follow", HTMLElement).ariaPressed = String(isFollowing);
    getElement("detail-filter-reset", HTMLElement).hidden = !canBeFiltered;
    if (absence) showAbsence(selectedId ?? "", describeAbsence(absence, canBeFiltered));
    if (absence?.cause === "merged") this.store.updateState({ selectedId: absence.primaryId });
    if (!selected) return;
    const shard = shards.find((entry) => entry.shard === selected.track.shard);
    showDetails(selected.track, shard?.standbys, timeMillis);
    const { position } = selected.track;
    if (isFollowing) this.map.centrePosition(position);
    else if (this.isRevealPending || (!this.hasPanned && this.map.isInViewport(position)))
      this.map.revealPosition(position);
    this.isRevealPending = false;
  }
}
