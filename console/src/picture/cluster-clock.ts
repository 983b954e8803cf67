const WINDOW_SAMPLE_COUNT = 30;
/** A smaller difference between the browser's two clocks is drift or rounding. */
const MIN_SLEEP_MILLIS = 1000;

/**
 * Cluster time, continued on the browser's monotonic clock, so that it keeps running when no post
 * answers. Delivery delay only lowers a sample's offset, so the largest recent offset is the most
 * accurate.
 */
export class ClusterClock {
  private readonly offsetsMillis: number[] = [];
  private sampledWallOffsetMillis = 0;

  constructor(private readonly getMonotonicMillis = () => performance.now()) {}

  addSample(clusterTimeMillis: number): void {
    this.offsetsMillis.push(clusterTimeMillis - this.getMonotonicMillis());
    this.sampledWallOffsetMillis = this.getWallOffsetMillis();
    if (this.offsetsMillis.length > WINDOW_SAMPLE_COUNT) this.offsetsMillis.shift();
  }

  /** Requires at least one sample. */
  getTimeMillis(): number {
    return this.getMonotonicMillis() + Math.max(...this.offsetsMillis);
  }

  /**
   * Returns the time that ages are measured at. The monotonic clock can stop while the computer
   * sleeps, so this adds what the wall clock has gained since the last sample. A wall clock that is
   * set forward looks the same, so decisions are not dated with this time.
   */
  getDisplayTimeMillis(): number {
    const sleepMillis = this.getWallOffsetMillis() - this.sampledWallOffsetMillis;
    return this.getTimeMillis() + (sleepMillis >= MIN_SLEEP_MILLIS ? sleepMillis : 0);
  }

  private getWallOffsetMillis(): number {
    return Date.now() - this.getMonotonicMillis();
  }
}
