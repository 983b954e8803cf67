// All text reaches the page as text nodes, never as markup.

import type { Affiliation } from "../api/types";
import { getContext2d } from "../map/canvas";
import { drawSymbol, getSymbolCell } from "../map/symbols";
import { capitalizeText, formatName, removeDirectionControls } from "./format";

const ICON_PIXELS = 64;
/** Longer than a double click, and than the time from seeing a button to pressing it. */
const RETARGET_DELAY_MILLIS = 1000;
const AFFILIATION_OPTIONS: Affiliation[] = [
  "unknown",
  "hostile",
  "suspect",
  "neutral",
  "assumed_friend",
  "friend",
];

export function getElement<T extends HTMLElement>(id: string, type: new () => T): T {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`element #${id} is not a ${type.name}`);
  return element;
}

export function createElement<K extends keyof HTMLElementTagNameMap>(
  tag: K,
  className: string,
  ...children: (Node | string)[]
): HTMLElementTagNameMap[K] {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

export function createButton(text: string, onClick: () => void): HTMLButtonElement {
  const button = createElement("button", "", text);
  button.type = "button";
  button.onclick = onClick;
  return button;
}

/** Leaves equal text alone, which keeps the operator's text selection and avoids a layout. */
export function setText(element: Element, text: string): void {
  const shownText = removeDirectionControls(text);
  if (element.textContent !== shownText) element.textContent = shownText;
}

export function setTextById(id: string, text: string): void {
  setText(getElement(id, HTMLElement), text);
}

/** Gives `parent` exactly `count` children. Existing ones stay, so a click in progress is not lost. */
export function setChildCount(
  parent: HTMLElement,
  count: number,
  createChild: () => HTMLElement,
): HTMLElement[] {
  while (parent.children.length > count) parent.lastElementChild?.remove();
  while (parent.children.length < count) parent.append(createChild());
  return [...parent.children] as HTMLElement[];
}

const retargetTimers = new WeakMap<HTMLElement, ReturnType<typeof setTimeout>>();

/**
 * `targetKey` identifies what `button` acts on. When it changes, the button takes no input for a
 * moment, so a click that was meant for the previous target does nothing.
 */
export function setButtonTarget(button: HTMLElement, targetKey: string): void {
  const previousKey = button.dataset.target ?? targetKey;
  button.dataset.target = targetKey;
  if (targetKey === previousKey) return;
  button.inert = true;
  clearTimeout(retargetTimers.get(button));
  retargetTimers.set(
    button,
    setTimeout(() => (button.inert = false), RETARGET_DELAY_MILLIS),
  );
}

export function setSymbolIcon(canvas: HTMLCanvasElement, cell: number): HTMLCanvasElement {
  if (canvas.dataset.cell !== String(cell)) {
    canvas.dataset.cell = String(cell);
    canvas.width = canvas.height = ICON_PIXELS;
    drawSymbol(getContext2d(canvas), ICON_PIXELS, cell);
  }
  return canvas;
}

export function createSymbolIcon(
  affiliation: number,
  domain: number,
  ageClass: number,
): HTMLCanvasElement {
  return setSymbolIcon(
    createElement("canvas", "symbol"),
    getSymbolCell(affiliation, domain, ageClass),
  );
}

export function addAffiliationOptions(select: HTMLSelectElement): void {
  for (const name of AFFILIATION_OPTIONS)
    select.add(new Option(capitalizeText(formatName(name)), name));
}

/** The form of `input` cannot be submitted while `getError` returns a text for its value. */
export function validateInput(input: HTMLInputElement, getError: (value: string) => string): void {
  input.oninput = () => input.setCustomValidity(getError(input.value));
  input.form?.addEventListener("reset", () => input.setCustomValidity(""));
}

export function showFatalError(message: string): void {
  setTextById("fatal-message", message);
  getElement("fatal-error", HTMLElement).hidden = false;
}
