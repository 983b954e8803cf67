declare module "mgrs" {
  /** Returns the MGRS reference of [longitude, latitude], with `accuracy` digits per axis. */
  export function forward(position: [number, number], accuracy: number): string;
  /** Returns [longitude, latitude] of the centre of the square. It does not validate `reference`. */
  export function toPoint(reference: string): [number, number];
}
