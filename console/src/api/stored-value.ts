/** A JSON value in the tab's session storage, which outlives a reload. */
export class StoredValue<T> {
  private readonly key: string;

  constructor(name: string) {
    this.key = `trackpicture/${name}`;
  }

  readValue(): T | null {
    return JSON.parse(sessionStorage.getItem(this.key) ?? "null") as T | null;
  }

  writeValue(value: T | null): void {
    sessionStorage.setItem(this.key, JSON.stringify(value));
  }
}
