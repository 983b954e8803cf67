/** A JSON value in `storage`, by default the tab's session storage, which outlives a reload. */
export class StoredValue<T> {
  private readonly key: string;

  constructor(
    name: string,
    private readonly storage = sessionStorage,
  ) {
    this.key = `trackpicture/${name}`;
  }

  readValue(): T | null {
    return JSON.parse(this.storage.getItem(this.key) ?? "null") as T | null;
  }

  writeValue(value: T | null): void {
    this.storage.setItem(this.key, JSON.stringify(value));
  }
}
