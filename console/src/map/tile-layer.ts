import { PmtilesArchive } from "./pmtiles-archive";
import { createRasterPainter, createVectorPainter, type TilePainter } from "./tile-painter";
import { decodeVectorTile } from "./vector-tile";
import { getCorners, getScale, type Viewport } from "./viewport";

const MAX_CACHED_TILE_COUNT = 256;
const RETRY_DELAY_MILLIS = 5000;
const REQUEST_TIMEOUT_MILLIS = 15_000;

/** The unit's own base map: a PMTiles archive of vector or raster tiles. */
export class TileLayer {
  /** Whether a read has failed, until a tile loads. */
  hasFailed = false;
  private archive: PmtilesArchive | null = null;
  /** Least recently used first. Null while a tile loads, and for one that the archive lacks. */
  private readonly painterByKey = new Map<string, TilePainter | null>();

  constructor(
    readonly url: string,
    private readonly onChange: () => void,
  ) {
    void this.openArchive();
  }

  drawTiles(context: CanvasRenderingContext2D, viewport: Viewport): void {
    const { archive } = this;
    if (!archive) return;
    // Raster tiles are usually 256 pixels wide, half the width that the zoom level assumes.
    const zoom = Math.min(archive.maxZoom, Math.round(viewport.zoom) + (archive.isVector ? 0 : 1));
    if (zoom < archive.minZoom) return;
    const tileCount = 2 ** zoom;
    const sizePixels = getScale(viewport) / tileCount;
    const [topLeft, bottomRight] = getCorners(viewport);
    const firstRow = Math.max(0, Math.floor(topLeft.y * tileCount));
    for (let row = firstRow; row < Math.min(1, bottomRight.y) * tileCount; row++) {
      for (
        let column = Math.floor(topLeft.x * tileCount);
        column < bottomRight.x * tileCount;
        column++
      ) {
        const painter = this.getPainter(archive, zoom, (column + tileCount) % tileCount, row);
        if (!painter) continue;
        context.save();
        context.translate(
          Math.round((column - topLeft.x * tileCount) * sizePixels),
          Math.round((row - topLeft.y * tileCount) * sizePixels),
        );
        context.beginPath();
        context.rect(0, 0, Math.ceil(sizePixels), Math.ceil(sizePixels));
        context.clip();
        painter(context, Math.ceil(sizePixels));
        context.restore();
      }
    }
  }

  private async openArchive(): Promise<void> {
    try {
      this.archive = await PmtilesArchive.open((offset, byteCount) =>
        this.fetchRange(offset, byteCount),
      );
      this.onChange();
    } catch (error) {
      console.warn(`base map ${this.url}:`, error);
      this.hasFailed = true;
    }
  }

  private async fetchRange(offset: number, byteCount: number): Promise<ArrayBuffer> {
    const range = `bytes=${offset}-${offset + byteCount - 1}`;
    const response = await fetch(this.url, {
      headers: { Range: range },
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
    });
    if (response.status !== 206)
      throw new Error(`${this.url} answered ${response.status} for ${range}`);
    return response.arrayBuffer();
  }

  private getPainter(
    archive: PmtilesArchive,
    zoom: number,
    x: number,
    y: number,
  ): TilePainter | null {
    const key = `${zoom}/${x}/${y}`;
    const painter = this.painterByKey.get(key) ?? null;
    const isKnown = this.painterByKey.delete(key);
    this.painterByKey.set(key, painter);
    if (isKnown) return painter;
    const [oldestKey] = this.painterByKey.keys();
    if (this.painterByKey.size > MAX_CACHED_TILE_COUNT) this.painterByKey.delete(oldestKey);
    void this.loadPainter(key, archive.readTile(zoom, x, y), archive.isVector);
    return null;
  }

  private async loadPainter(
    key: string,
    pendingTile: Promise<ArrayBuffer | null>,
    isVector: boolean,
  ): Promise<void> {
    try {
      const tile = await pendingTile;
      if (!tile) return;
      const painter = isVector
        ? createVectorPainter(decodeVectorTile(tile))
        : createRasterPainter(await createImageBitmap(new Blob([tile])));
      if (this.painterByKey.has(key)) this.painterByKey.set(key, painter);
      this.hasFailed = false;
      this.onChange();
    } catch (error) {
      console.warn(`base map tile ${key}:`, error);
      this.hasFailed = true;
      setTimeout(() => this.painterByKey.delete(key), RETRY_DELAY_MILLIS);
    }
  }
}
