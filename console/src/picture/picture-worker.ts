import type {
  Scene,
  SceneRequest,
  WorkerAnswers,
  WorkerCommand,
  WorkerQuery,
  WorkerResponse,
} from "./messages";

/** Scenes come at this interval without input, so that tracks age while the stream is silent. */
const SCENE_INTERVAL_MILLIS = 100;
/** The minimum pause between scenes, which leaves the worker time for the stream during a drag. */
const MIN_SCENE_GAP_MILLIS = 30;

export interface WorkerListener {
  createSceneRequest(): SceneRequest;
  onScene(scene: Scene): void;
  onError(message: string): void;
}

/** The page's handle on the worker. Once started, it requests one scene after another. */
export class PictureWorker {
  private readonly worker = new Worker("worker.js", { type: "module" });
  private readonly answerCallbacks: ((value: never) => void)[] = [];
  private timer: ReturnType<typeof setTimeout> | undefined;
  private isScenePending = false;
  private isSceneOutdated = false;

  constructor(private readonly listener: WorkerListener) {
    this.worker.onerror = (event) => listener.onError(event.message || "worker.js did not load");
    this.worker.onmessage = ({ data }: MessageEvent<WorkerResponse>) => {
      if (data.type === "scene") this.onScene(data.scene);
      else this.answerCallbacks.shift()?.(data.value as never);
    };
  }

  sendCommand(command: WorkerCommand): void {
    this.worker.postMessage(command);
  }

  sendQuery<Query extends WorkerQuery>(query: Query): Promise<WorkerAnswers[Query["type"]]> {
    this.worker.postMessage(query);
    return new Promise((resolve) => this.answerCallbacks.push(resolve));
  }

  /** Requests the next scene early, because an input to it has changed. */
  invalidateScene(): void {
    if (this.isSceneOutdated) return;
    this.isSceneOutdated = true;
    if (!this.isScenePending) this.scheduleScene(MIN_SCENE_GAP_MILLIS);
  }

  private onScene(scene: Scene): void {
    this.isScenePending = false;
    this.scheduleScene(this.isSceneOutdated ? MIN_SCENE_GAP_MILLIS : SCENE_INTERVAL_MILLIS);
    this.listener.onScene(scene);
  }

  private scheduleScene(delayMillis: number): void {
    clearTimeout(this.timer);
    this.timer = setTimeout(() => {
      this.isScenePending = true;
      this.isSceneOutdated = false;
      this.sendCommand({ type: "scene", request: this.listener.createSceneRequest() });
    }, delayMillis);
  }
}
