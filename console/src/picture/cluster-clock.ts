const WINDOW_SAMPLE_COUNT = 30;
/** A smaller difference between the browser's two clocks is drift or rounding. */
const MIN_SLEEP_MILLIS = 1000;
/** Two posts' cluster times differ by less than this, and a post ignores a time further ahead. */
export const MAX_CLOCK_ERROR_MILLIS = 2000;

/**
 * Returns the milliseconds to add to a time for one attempt, or null if that must wait for a sample:
 * after a sleep, or after an earlier attempt.
 */
export type TimeCorrection = () => number | null;

/**
 * Cluster time, continued on the browser's monotonic clock, so that it keeps running when no post
 * answers. Delivery delay only lowers a sample's offset, so the largest recent offset is the most
 * accurate.
 */
export class ClusterClock {
  private readonly offsetsMillis: number[] = [];
  private sampledWallOffsetMillis = 0;
  private lastSampleMillis = 0;
  private sampleCount = 0;

  constructor(private readonly getMonotonicMillis = () => performance.now()) {}

  /** `requestedAtMillis` is the monotonic time at which the request for the sample began. */
  addSample(clusterTimeMillis: number, requestedAtMillis = -Infinity): void {
    // No delay reorders samples or dates one before its request, so cluster time was set back.
    const minMillis = Math.max(this.lastSampleMillis, requestedAtMillis + this.getOffsetMillis());
    if (clusterTimeMillis < minMillis - MAX_CLOCK_ERROR_MILLIS) this.offsetsMillis.length = 0;
    this.sampleCount++;
    this.lastSampleMillis = clusterTimeMillis;
    this.offsetsMillis.push(clusterTimeMillis - this.getMonotonicMillis());
    this.sampledWallOffsetMillis = this.getWallOffsetMillis();
    if (this.offsetsMillis.length > WINDOW_SAMPLE_COUNT) this.offsetsMillis.shift();
  }

  /** Requires at least one sample. */
  getTimeMillis(): number {
    return this.getMonotonicMillis() + this.getOffsetMillis();
  }

  /**
   * Returns the time that ages are measured at. The monotonic clock can stop while the computer
   * sleeps, so this adds what the wall clock has gained since the last sample. A wall clock that is
   * set forward looks the same, so decisions are not dated with this time.
   */
  getDisplayTimeMillis(): number {
    return this.getTimeMillis() + this.getSleepMillis();
  }

  /** Returns the correction that later samples give to the present value of `getTimeMillis`. */
  createCorrection(): TimeCorrection {
    const { lastSampleMillis } = this;
    const offsetMillis = this.getOffsetMillis();
    const sleepMillis = this.getSleepMillis();
    let attemptSampleCount = 0;
    return () => {
      if (sleepMillis > 0 && this.lastSampleMillis === lastSampleMillis) return null;
      if (attemptSampleCount === this.sampleCount) return null;
      attemptSampleCount = this.sampleCount;
      const stepMillis = Math.floor(Math.min(this.getOffsetMillis() - offsetMillis, sleepMillis));
      return Math.abs(stepMillis) > MAX_CLOCK_ERROR_MILLIS ? stepMillis : 0;
    };
  }

  private getOffsetMillis(): number {
    return Math.max(...this.offsetsMillis);
  }

  private getSleepMillis(): number {
    const sleepMillis = this.getWallOffsetMillis() - this.sampledWallOffsetMillis;
    return sleepMillis >= MIN_SLEEP_MILLIS ? sleepMillis : 0;
  }

  private getWallOffsetMillis(): number {
    return Date.now() - this.getMonotonicMillis();
  }
}
