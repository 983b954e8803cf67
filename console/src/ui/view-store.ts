import { formatViewState, parseViewState, type ViewState } from "./view-state";

/** Browsers throttle frequent history updates. */
const URL_UPDATE_DELAY_MILLIS = 300;

/** Holds the view and mirrors it in the URL's fragment. */
export class ViewStore {
  state = parseViewState(location.hash);
  private urlTimer: ReturnType<typeof setTimeout> | undefined;

  /** `onChange` is told whether the change came from the address bar. */
  constructor(private readonly onChange: (fromUrl: boolean) => void) {
    addEventListener("hashchange", () => {
      this.state = parseViewState(location.hash);
      onChange(true);
    });
  }

  updateState(change: Partial<ViewState>): void {
    this.state = { ...this.state, ...change };
    this.urlTimer ??= setTimeout(() => {
      this.urlTimer = undefined;
      history.replaceState(null, "", formatViewState(this.state));
    }, URL_UPDATE_DELAY_MILLIS);
    this.onChange(false);
  }

  updateFilter(change: Partial<ViewState["filter"]>): void {
    this.updateState({ filter: { ...this.state.filter, ...change } });
  }

  updateQuery(change: Partial<ViewState["query"]>): void {
    this.updateState({ query: { ...this.state.query, ...change } });
  }
}
