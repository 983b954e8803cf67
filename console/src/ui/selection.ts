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
  /**
   * The selected id while the stream cannot say what became of it. The stream omits the drop of a
   * filtered track, and sends a merge into a filtered track as a drop.
   */
  private unexplainedId: string | null = null;
  /** What the post has answered about that id. `primaryId` is null if it has no such track. */
  private answer: { trackId: string; primaryId: string | null } | null = null;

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

  async checkAbsentTrack(client: PostClient): Promise<void> {
    const trackId = this.unexplainedId;
    if (trackId === null) return;
    const track = await client.findTrack(trackId).catch(() => undefined);
    if (track !== undefined && trackId === this.unexplainedId)
      this.answer = { trackId, primaryId: track?.track_id ?? null };
  }

  private explainAbsence({ selectedId, absence, playback }: Scene): Scene["absence"] {
    const cause = playback ? undefined : absence?.cause;
    this.unexplainedId = cause === "filtered" || cause === "dropped" ? selectedId : null;
    if (this.answer?.trackId !== this.unexplainedId) this.answer = null;
    if (!this.answer) return cause === "dropped" ? { cause: "removed" } : absence;
    const { primaryId } = this.answer;
    if (primaryId === null) return cause === "filtered" ? { cause: "missing" } : absence;
    return primaryId === selectedId ? absence : { cause: "merged", primaryId };
  }

  /** Requires a scene that was built for the current selection. */
  showScene(scene: Scene, shards: ShardEntry[], timeMillis: number): void {
    const { selectedId, selected } = scene;
    this.shownId = selected?.track.id ?? null;
    const absence = this.explainAbsence(scene);
    const isMissing = this.answer?.primaryId === null;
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
