import type { Scene } from "../picture/messages";
import { getElement, setText } from "../ui/dom";
import { formatMgrs, formatPosition } from "../ui/format";
import {
  drawAlerts,
  drawArea,
  drawCrosshair,
  drawLabels,
  drawMeasurement,
  drawSelection,
  type Measurement,
  type TagArea,
} from "./annotations";
import { beginFrame } from "./canvas";
import { listenForGestures } from "./gestures";
import { drawGraticule } from "./graticule";
import { pickSlot } from "./picking";
import { isSymbolOpaqueAt, SELECTED_SYMBOL_PIXELS, SELECTION_RADIUS_PIXELS } from "./symbols";
import { TileLayer } from "./tile-layer";
import { TrackRenderer } from "./track-renderer";
import {
  clamp,
  getBounds,
  getMetresPerPixel,
  getScale,
  clampZoom,
  projectPoint,
  TILE_PIXELS,
  toLatitude,
  toLongitude,
  unprojectPoint,
  type Bounds,
  type Point,
  type Viewport,
} from "./viewport";
import { WorldOutline } from "./world-outline";

const MAX_SCALE_BAR_PIXELS = 120;
const MAX_FIT_ZOOM = 11;
/** Keeps the outermost tracks of a fitted view clear of the map's buttons. */
const FIT_MARGIN_PIXELS = 60;

/** A track, by its id or by its slot in the worker's live or past table. */
export type PickedTrack = { id: string } | { slot: number; isPast: boolean };

export interface MapListener {
  onViewportChanged(): void;
  /** The operator has moved the map. */
  onPan(): void;
  onZoom(): void;
  /** `position` is in world coordinates. */
  onClick(position: Point, track: PickedTrack | null): void;
  /** The last click was the first of a double click, which only zooms. */
  onClickCancelled(): void;
  onAreaDrawn(area: Bounds): void;
}

/** The camera and its three canvases: base map, tracks and annotations. */
export class MapView {
  viewport: Viewport = { x: 0.5, y: 0.4, zoom: 0, width: 1, height: 1 };
  private readonly surface = getElement("map-surface", HTMLElement);
  private readonly trackRenderer = new TrackRenderer(getElement("track-canvas", HTMLCanvasElement));
  private worldOutline: WorldOutline | null = null;
  private tileLayer: TileLayer | null = null;
  private scene: Scene | null = null;
  private tagAreas: TagArea[] = [];
  private area: Bounds | null = null;
  private draftArea: Bounds | null = null;
  private crosshair: Point | null = null;
  private measurement: Measurement | null = null;
  /** The viewport at the last click, whose selection can move the map. */
  private clickViewport: Viewport | null = null;
  /** In world coordinates, because the map can move during a drag. */
  private pressPosition: Point = { x: 0, y: 0 };
  private cursorPixel: Point | null = null;
  private isBaseMapDirty = true;
  private isFrameRequested = false;

  constructor(private readonly listener: MapListener) {
    listenForGestures(this.surface, {
      onPress: (pixel) => (this.pressPosition = unprojectPoint(this.viewport, pixel)),
      onDrag: (previous, current) => this.onDrag(previous, current),
      onDragEnd: () => this.onDragEnd(),
      onPan: (deltaX, deltaY) => this.panBy(deltaX, deltaY),
      onZoom: (deltaZoom, anchor) => this.zoomBy(deltaZoom, anchor),
      onClick: (pixel) => {
        this.clickViewport = this.viewport;
        listener.onClick(unprojectPoint(this.viewport, pixel), this.pickTrack(pixel));
      },
      onDoubleClick: (pixel) => {
        listener.onClickCancelled();
        this.viewport = this.clickViewport ?? this.viewport;
        this.clickViewport = null;
        this.zoomBy(1, pixel);
      },
      onHover: (position) => this.showCursorPosition(position),
    });
    getElement("zoom-in", HTMLElement).onclick = () => this.zoomBy(1);
    getElement("zoom-out", HTMLElement).onclick = () => this.zoomBy(-1);
    new ResizeObserver(() =>
      this.setViewport({ width: this.surface.clientWidth, height: this.surface.clientHeight }),
    ).observe(this.surface);
    void WorldOutline.load().then((outline) => {
      this.worldOutline = outline;
      this.invalidateBaseMap();
    });
  }

  get hasBaseMapFailed(): boolean {
    return this.tileLayer?.hasFailed ?? false;
  }

  get isContextLost(): boolean {
    return this.trackRenderer.isContextLost;
  }

  get isDrawingArea(): boolean {
    return this.surface.classList.contains("drawing");
  }

  /** While enabled, the next drag draws an area and does not pan. */
  setDrawingArea(enabled: boolean): void {
    this.surface.classList.toggle("drawing", enabled);
  }

  setCrosshair(position: Point | null): void {
    this.crosshair = position;
    this.requestFrame();
  }

  setMeasurement(measurement: Measurement | null): void {
    this.measurement = measurement;
    this.requestFrame();
  }

  setBaseMapUrl(url: string | null): void {
    if (url === (this.tileLayer?.url ?? null)) return;
    this.tileLayer = url ? new TileLayer(url, () => this.invalidateBaseMap()) : null;
  }

  showScene(scene: Scene, area: Bounds | null): void {
    this.scene = scene;
    this.area = area;
    this.requestFrame();
  }

  setViewport(change: Partial<Viewport>): void {
    const { x, y, zoom, width, height } = { ...this.viewport, ...change };
    this.viewport = {
      x: x - Math.floor(x),
      y: clamp(y, 0, 1),
      zoom: clampZoom(zoom, width),
      width,
      height,
    };
    this.invalidateBaseMap();
    if (this.cursorPixel) this.showCursorPosition(this.cursorPixel);
    this.listener.onViewportChanged();
  }

  fitCorners([topLeft, bottomRight]: [Point, Point]): void {
    const { width, height } = this.getUncoveredArea();
    const removeMargins = (pixels: number) =>
      Math.max(pixels - 2 * FIT_MARGIN_PIXELS, pixels / 2, 1);
    const scale = Math.min(
      removeMargins(width) / (bottomRight.x - topLeft.x),
      removeMargins(height) / (bottomRight.y - topLeft.y),
    );
    this.setViewport({ zoom: Math.min(MAX_FIT_ZOOM, Math.log2(scale / TILE_PIXELS)) });
    this.centrePosition({ x: (topLeft.x + bottomRight.x) / 2, y: (topLeft.y + bottomRight.y) / 2 });
  }

  /** Moves `position` to the centre of the area that no banner or panel covers. */
  centrePosition(position: Point): void {
    const { viewport } = this;
    const area = this.getUncoveredArea();
    const pixel = projectPoint(viewport, position);
    const deltaX = pixel.x - (area.left + area.width / 2);
    const deltaY = pixel.y - (area.top + area.height / 2);
    if (Math.hypot(deltaX, deltaY) >= 1) this.moveCamera(deltaX, deltaY);
  }

  isInViewport(position: Point): boolean {
    const { x, y } = projectPoint(this.viewport, position);
    return x >= 0 && x <= this.viewport.width && y >= 0 && y <= this.viewport.height;
  }

  /** Whether a banner, a panel or a button hides part of a selected symbol at `position`. */
  isCovered(position: Point): boolean {
    const { x, y } = projectPoint(this.viewport, position);
    return [...document.querySelectorAll(".covers-map")].some((element) => {
      const { left, right, top, bottom, height } = this.getRectangle(element);
      const distance = Math.hypot(x - clamp(x, left, right), y - clamp(y, top, bottom));
      return height > 0 && distance < SELECTION_RADIUS_PIXELS;
    });
  }

  /** Centres the map on `position` unless the operator can see it already. */
  revealPosition(position: Point): void {
    if (!this.isInViewport(position) || this.isCovered(position)) this.centrePosition(position);
  }

  private getUncoveredArea(): DOMRect {
    return this.getRectangle(getElement("uncovered-map", HTMLElement));
  }

  /** Returns the bounds of `element` in pixels from the map's top left corner. */
  private getRectangle(element: Element): DOMRect {
    const { x, y, width, height } = element.getBoundingClientRect();
    const origin = this.surface.getBoundingClientRect();
    return new DOMRect(x - origin.x, y - origin.y, width, height);
  }

  /** Tests the symbols as they were last drawn, from the top down. */
  private pickTrack(pixel: Point): PickedTrack | null {
    if (!this.scene) return null;
    const { alerts, selected, geometry } = this.scene;
    const enlargedTrack = [...alerts, ...(selected ? [selected.track] : [])].findLast((track) => {
      const { x, y } = projectPoint(this.viewport, track.position);
      const size = SELECTED_SYMBOL_PIXELS;
      return isSymbolOpaqueAt(track.symbolCell, (pixel.x - x) / size, (pixel.y - y) / size);
    });
    if (enlargedTrack) return { id: enlargedTrack.id };
    const tag = this.tagAreas.findLast(
      ({ rectangle: { left, right, top, bottom } }) =>
        pixel.x >= left && pixel.x <= right && pixel.y >= top && pixel.y <= bottom,
    );
    if (tag) return { id: tag.id };
    const slot = pickSlot(geometry, this.viewport, pixel, isSymbolOpaqueAt);
    return slot === null ? null : { slot, isPast: this.scene.playback !== undefined };
  }

  private onDrag(previous: Point, current: Point): void {
    if (this.isDrawingArea) {
      this.draftArea = getBounds(this.pressPosition, unprojectPoint(this.viewport, current));
      this.requestFrame();
    } else {
      this.panBy(current.x - previous.x, current.y - previous.y);
    }
  }

  private onDragEnd(): void {
    if (this.draftArea && this.isDrawingArea) this.listener.onAreaDrawn(this.draftArea);
    this.draftArea = null;
    this.setDrawingArea(false);
  }

  private panBy(deltaX: number, deltaY: number): void {
    this.listener.onPan();
    this.moveCamera(-deltaX, -deltaY);
  }

  private moveCamera(deltaX: number, deltaY: number): void {
    const scale = getScale(this.viewport);
    this.setViewport({ x: this.viewport.x + deltaX / scale, y: this.viewport.y + deltaY / scale });
  }

  private zoomBy(deltaZoom: number, anchor?: Point): void {
    this.listener.onZoom();
    const { viewport } = this;
    const zoom = clampZoom(viewport.zoom + deltaZoom, viewport.width);
    const fixed = anchor ? unprojectPoint(viewport, anchor) : viewport;
    const ratio = 2 ** (viewport.zoom - zoom);
    this.setViewport({
      x: fixed.x + (viewport.x - fixed.x) * ratio,
      y: fixed.y + (viewport.y - fixed.y) * ratio,
      zoom,
    });
  }

  private showCursorPosition(pixel: Point): void {
    this.cursorPixel = pixel;
    const { x, y } = unprojectPoint(this.viewport, pixel);
    const [latitude, longitude] = [toLatitude(y), toLongitude(x)];
    setText(
      getElement("cursor-position", HTMLElement),
      `${formatMgrs(latitude, longitude)}   ${formatPosition(latitude, longitude)}`,
    );
  }

  private invalidateBaseMap(): void {
    this.isBaseMapDirty = true;
    this.requestFrame();
  }

  private requestFrame(): void {
    if (this.isFrameRequested) return;
    this.isFrameRequested = true;
    requestAnimationFrame(() => {
      this.isFrameRequested = false;
      if (this.isBaseMapDirty) this.drawBaseMap();
      if (this.scene) this.drawScene(this.scene);
    });
  }

  private drawBaseMap(): void {
    this.isBaseMapDirty = false;
    const context = beginFrame(getElement("base-canvas", HTMLCanvasElement), this.viewport);
    this.worldOutline?.drawRegions(context, this.viewport);
    this.tileLayer?.drawTiles(context, this.viewport);
    drawGraticule(context, this.viewport);
    const metresPerPixel = getMetresPerPixel(this.viewport);
    const maxMetres = metresPerPixel * MAX_SCALE_BAR_PIXELS;
    const magnitude = 10 ** Math.floor(Math.log10(maxMetres));
    const metres = magnitude * ([5, 2].find((factor) => factor * magnitude <= maxMetres) ?? 1);
    const scaleBar = getElement("scale-bar", HTMLElement);
    scaleBar.style.width = `${metres / metresPerPixel}px`;
    setText(scaleBar, metres < 1000 ? `${metres} m` : `${metres / 1000} km`);
  }

  private drawScene(scene: Scene): void {
    const { viewport } = this;
    this.trackRenderer.drawGeometry(scene.geometry, viewport);
    const context = beginFrame(getElement("annotation-canvas", HTMLCanvasElement), viewport);
    const area = this.draftArea ?? this.area;
    if (area) drawArea(context, viewport, area);
    drawLabels(context, viewport, scene.geometry);
    if (this.measurement) drawMeasurement(context, viewport, this.measurement);
    this.tagAreas = drawAlerts(context, viewport, scene);
    if (scene.selected) this.tagAreas.push(drawSelection(context, viewport, scene.selected));
    if (this.crosshair) drawCrosshair(context, viewport, this.crosshair);
  }
}
