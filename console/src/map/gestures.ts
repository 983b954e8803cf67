import type { Point } from "./viewport";

const CLICK_TOLERANCE_PIXELS = 4;
const KEY_PAN_PIXELS = 80;
const ZOOM_PER_WHEEL_PIXEL = 1 / 250;
const PIXELS_PER_WHEEL_LINE = 35;

/** Positions are pixels from the element's top left corner. */
export interface GestureListener {
  onPress(position: Point): void;
  onDrag(previous: Point, current: Point): void;
  onDragEnd(): void;
  onPan(deltaX: number, deltaY: number): void;
  onZoom(deltaZoom: number, anchor?: Point): void;
  onClick(position: Point): void;
  /** Follows the `onClick` of its first click. The second click has no `onClick`. */
  onDoubleClick(position: Point): void;
  onHover(position: Point): void;
}

/** Turns mouse, touch and keyboard input on `element` into map gestures. */
export function listenForGestures(element: HTMLElement, listener: GestureListener): void {
  const getPosition = (event: MouseEvent): Point => ({ x: event.offsetX, y: event.offsetY });
  const getDistance = (first: Point, second: Point) =>
    Math.hypot(first.x - second.x, first.y - second.y);
  const positionByPointer = new Map<number, Point>();
  let start = { x: 0, y: 0 };
  let isDragging = false;
  element.onpointerdown = (event) => {
    if (event.button !== 0) return;
    element.setPointerCapture(event.pointerId);
    start = getPosition(event);
    listener.onPress(start);
    isDragging = positionByPointer.size > 0;
    positionByPointer.set(event.pointerId, start);
  };
  element.onpointermove = (event) => {
    const current = getPosition(event);
    const previous = positionByPointer.get(event.pointerId);
    listener.onHover(current);
    if (!previous || (!isDragging && getDistance(start, current) <= CLICK_TOLERANCE_PIXELS)) return;
    isDragging = true;
    positionByPointer.set(event.pointerId, current);
    const other = [...positionByPointer.values()].find((position) => position !== current);
    if (!other) listener.onDrag(previous, current);
    else
      listener.onZoom(
        Math.log2((getDistance(current, other) + 1) / (getDistance(previous, other) + 1)),
        other,
      );
  };
  element.onpointerup = element.onpointercancel = (event) => {
    if (!positionByPointer.delete(event.pointerId)) return;
    if (isDragging) listener.onDragEnd();
  };
  element.onclick = (event) => {
    if (isDragging) return;
    if (event.detail <= 1) listener.onClick(start);
    else if (event.detail % 2 === 0) listener.onDoubleClick(start);
  };
  element.addEventListener(
    "wheel",
    (event) => {
      event.preventDefault();
      const pixels =
        event.deltaY * (event.deltaMode === event.DOM_DELTA_PIXEL ? 1 : PIXELS_PER_WHEEL_LINE);
      listener.onZoom(-pixels * ZOOM_PER_WHEEL_PIXEL, getPosition(event));
    },
    { passive: false },
  );
  element.onkeydown = (event) => {
    if (event.key === "+" || event.key === "=") listener.onZoom(0.5);
    else if (event.key === "-") listener.onZoom(-0.5);
    else if (event.key === "ArrowLeft") listener.onPan(KEY_PAN_PIXELS, 0);
    else if (event.key === "ArrowRight") listener.onPan(-KEY_PAN_PIXELS, 0);
    else if (event.key === "ArrowUp") listener.onPan(0, KEY_PAN_PIXELS);
    else if (event.key === "ArrowDown") listener.onPan(0, -KEY_PAN_PIXELS);
  };
}
