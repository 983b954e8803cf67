import type { PlaybackState } from "../picture/messages";
import { getElement, setTextById } from "./dom";
import { formatDuration, formatTime } from "./format";

const STEP_MILLIS = 1000;
const INITIAL_AGE_MILLIS = 10_000;
/** A slow post gives fewer pictures at the same speed. */
const MIN_FRAME_MILLIS = 500;

/** Chooses the time of a playback, and marks the page as not live while it shows the past. */
export class PlaybackBar {
  /** The chosen time, or null for the live picture. */
  timeMillis: number | null = null;
  private readonly slider = getElement("playback-slider", HTMLInputElement);
  private readonly span = getElement("playback-span", HTMLSelectElement);
  private readonly speed = getElement("playback-speed", HTMLSelectElement);
  private chosenAtMillis = 0;
  private isPlaying = false;
  private showsPast = false;

  constructor(
    private readonly getClusterMillis: () => number,
    private readonly onChange: () => void,
  ) {
    getElement("playback-toggle", HTMLElement).onclick = () =>
      this.timeMillis === null
        ? this.chooseTime(getClusterMillis() - INITIAL_AGE_MILLIS)
        : this.close();
    getElement("playback-close", HTMLElement).onclick = () => this.close();
    getElement("playback-play", HTMLElement).onclick = () => {
      this.isPlaying = !this.isPlaying;
      this.chosenAtMillis = performance.now();
    };
    this.slider.oninput = () => this.chooseTime(this.slider.valueAsNumber);
    this.span.onchange = () => this.updateRange();
  }

  /** Stays true after `close` until a live scene has replaced the past one. */
  get isActive(): boolean {
    return this.timeMillis !== null || this.showsPast;
  }

  close(): void {
    this.isPlaying = false;
    this.timeMillis = null;
    this.onChange();
  }

  /** Shows `timeMillis` with a span that has it. Null returns to the live picture. */
  setTime(timeMillis: number | null): void {
    if (timeMillis === this.timeMillis) return;
    if (timeMillis === null) {
      this.close();
      return;
    }
    const { span } = this;
    const ageMinutes = (this.getClusterMillis() - timeMillis) / 60_000;
    while (Number(span.value) <= ageMinutes && span.selectedIndex < span.length - 1)
      span.selectedIndex++;
    this.timeMillis = timeMillis;
    this.updateRange();
  }

  /** `state` is undefined for a live scene. */
  showState(state: PlaybackState | undefined, postName: string): void {
    this.showsPast = state !== undefined;
    document.body.classList.toggle("playback", this.isActive);
    getElement("playback", HTMLElement).hidden = !this.isActive;
    getElement("playback-toggle", HTMLElement).ariaPressed = String(this.isActive);
    setTextById("playback-play", this.isPlaying ? "Pause" : "Play");
    if (!state) return;
    const date = new Date(state.timeMillis).toISOString().slice(0, 10);
    const age = formatDuration(this.getClusterMillis() - state.timeMillis);
    setTextById("playback-time", `${date} ${formatTime(state.timeMillis)} · ${age} ago`);
    const notes: Record<PlaybackState["phase"], string> = {
      shown: state.wasCutOff
        ? `${postName} was cut off: positions can be old, and its unsaved contacts and alerts are not recorded.`
        : "Unsaved contacts and alerts are not recorded.",
      loading: "Loading…",
      unrecorded: `${postName} has no record of this time.`,
      failed: `The picture did not load (${state.detail}). Trying again.`,
    };
    // Each frame of a running playback loads, and must not hide what qualifies the shown one.
    const phase = state.phase === "loading" && state.wasCutOff ? "shown" : state.phase;
    setTextById("playback-note", notes[phase]);
    if (this.isPlaying && state.phase !== "loading" && state.timeMillis === this.timeMillis)
      this.advanceTime(state.timeMillis);
  }

  private advanceTime(timeMillis: number): void {
    const elapsedMillis = performance.now() - this.chosenAtMillis;
    if (elapsedMillis < MIN_FRAME_MILLIS) return;
    const nextMillis = timeMillis + Math.round(elapsedMillis * Number(this.speed.value));
    // A playback that has caught up follows the present.
    this.chooseTime(
      Math.max(timeMillis, Math.min(nextMillis, this.getClusterMillis() - STEP_MILLIS)),
    );
  }

  private chooseTime(timeMillis: number): void {
    const needsRange = this.timeMillis === null || timeMillis > Number(this.slider.max);
    this.timeMillis = Math.floor(timeMillis);
    this.chosenAtMillis = performance.now();
    if (needsRange) this.updateRange();
    this.slider.valueAsNumber = this.timeMillis;
    this.onChange();
  }

  /** The range does not follow the clock, so that the slider never moves under the pointer. */
  private updateRange(): void {
    const maxMillis = Math.floor(this.getClusterMillis() / STEP_MILLIS) * STEP_MILLIS;
    const minMillis = maxMillis - Number(this.span.value) * 60_000;
    Object.assign(this.slider, { min: minMillis, max: maxMillis, step: STEP_MILLIS });
    if (this.timeMillis !== null)
      this.chooseTime(Math.max(minMillis, Math.min(maxMillis, this.timeMillis)));
  }
}
