import type { Operation } from "./api/operation";
import { isOpen, OperationTracker } from "./api/operation-tracker";
import { Outbox } from "./api/outbox";
import type { PostDirectory } from "./api/post-directory";
import { PostSession, type PostConnection } from "./api/post-session";
import { RetainedAlertCheck } from "./api/retained-alert-check";
import { StoredValue } from "./api/stored-value";
import { DOMAINS, type PostStatus, type UpdateResult } from "./api/types";
import { MapView, type PickedTrack } from "./map/map-view";
import type { Point } from "./map/viewport";
import { ClusterClock } from "./picture/cluster-clock";
import type { Scene, SceneRequest } from "./picture/messages";
import { PictureWorker } from "./picture/picture-worker";
import { NO_FILTER } from "./picture/track-filter";
import { AmendForm } from "./ui/amend-form";
import { Banners } from "./ui/banners";
import { ClusterLog } from "./ui/cluster-log";
import { showCluster } from "./ui/cluster-panel";
import {
  getConditions,
  getMapCondition,
  getOwnerlessShards,
  getPostCondition,
  type BannerAction,
} from "./ui/conditions";
import { DemoOffer } from "./ui/demo-offer";
import { getElement, showFatalError } from "./ui/dom";
import { FilterPanel } from "./ui/filter-panel";
import { capitalizeText } from "./ui/format";
import { ListPanel } from "./ui/list-panel";
import { ManualTrackForm } from "./ui/manual-track-form";
import { MeasureTool } from "./ui/measure-tool";
import { MergePanel } from "./ui/merge-panel";
import { listenForSignOut, showOperationCards } from "./ui/operation-cards";
import { OutboxPanel } from "./ui/outbox-panel";
import { PageOrigin } from "./ui/page-origin";
import { PlaybackBar } from "./ui/playback-bar";
import { describeMove, requestMove } from "./ui/post-moves";
import { RecordedTrail } from "./ui/recorded-trail";
import { Selection } from "./ui/selection";
import { listenForShortcuts } from "./ui/shortcuts";
import { StatusBar } from "./ui/status-bar";
import { formatViewState } from "./ui/view-state";
import { ViewStore } from "./ui/view-store";

/** Connects the session, the worker, the map and the panels. */
export class ConsoleApplication {
  private readonly clock = new ClusterClock();
  private readonly store = new ViewStore((fromUrl) => this.onViewChanged(fromUrl));
  private readonly statusBar = new StatusBar();
  private readonly banners = new Banners((action, trackId) => this.onBannerAction(action, trackId));
  private readonly map: MapView = new MapView({
    onViewportChanged: () => this.onViewportChanged(),
    onPan: () => {
      this.isFitPending = false;
      this.selection.onPan();
    },
    onZoom: () => this.onCameraChosen(),
    onClick: (position, track) => {
      this.lastMapClick = this.onMapClick(position, track);
    },
    onClickCancelled: () =>
      void this.lastMapClick.then(() =>
        (this.measureTool.isOpen ? this.measureTool : this.selection).cancelClick(),
      ),
    onAreaDrawn: (area) => this.store.updateFilter({ area }),
  });
  private readonly worker: PictureWorker = new PictureWorker({
    createSceneRequest: () => this.createSceneRequest(),
    onScene: (scene) => this.showScene(scene),
    onError: showFatalError,
  });
  private readonly selection = new Selection(this.store, this.map);
  private readonly measureTool = new MeasureTool(this.map);
  private readonly recordedTrail = new RecordedTrail();
  private readonly playback: PlaybackBar = new PlaybackBar(
    () => this.clock.getTimeMillis(),
    () => {
      this.store.updateState({ playbackMillis: this.playback.timeMillis });
      this.requestPlayback();
    },
  );
  private readonly retainedAlertCheck = new RetainedAlertCheck((alert, isCertain) =>
    this.worker.sendCommand({ type: "end_retained_alert", alert, isCertain }),
  );
  private readonly filterPanel = new FilterPanel(this.store, this.map);
  private readonly listPanel: ListPanel = new ListPanel(this.store, {
    onSelect: (trackId) => {
      if (trackId !== null && this.measureTool.isOpen) this.measureTool.addTrack(trackId);
      if (trackId !== null) this.mergePanel.chooseTrack(trackId);
      this.selection.selectTrack(trackId);
    },
    onScroll: () => this.worker.invalidateScene(),
    findRow: (target) =>
      this.worker.sendQuery({ type: "row", request: this.createSceneRequest(), target }),
  });
  private readonly clusterLog: ClusterLog;
  private readonly session: PostSession;
  private readonly pageOrigin: PageOrigin;
  private readonly tracker: OperationTracker;
  private readonly outbox: Outbox;
  private readonly outboxPanel: OutboxPanel;
  private readonly amendForm: AmendForm;
  private readonly mergePanel: MergePanel;
  private readonly manualTrackForm: ManualTrackForm;
  private readonly demoOffer: DemoOffer;
  private isFitPending = this.store.state.camera === null;
  private lastMapClick = Promise.resolve();

  constructor(connection: PostConnection, directory: PostDirectory) {
    this.clusterLog = new ClusterLog(connection.status.credential);
    this.session = new PostSession(connection, directory, {
      onStatus: (status, requestedAtMillis) => this.onStatus(status, requestedAtMillis),
      onMoved: (previousPost, automatic) => this.onMoved(previousPost, automatic),
      onUnauthorized: (detail) => this.signOut(`The post no longer accepts the token: ${detail}`),
    });
    this.pageOrigin = new PageOrigin(this.session, () => formatViewState(this.store.state));
    this.tracker = new OperationTracker(
      // The next officer in this tab must not repeat these operations under her name.
      new StoredValue(`operations/${connection.status.credential}`),
      (operation) => this.submitOperation(operation),
      () => this.clock.getTimeMillis(),
      () => showOperationCards(this.tracker),
      () => this.clock.createCorrection(),
    );
    this.outbox = new Outbox(this.tracker, ({ trackId, decidedAtMillis: timeMillis }) =>
      this.worker.sendCommand({ type: "drop_retained", trackId, timeMillis }),
    );
    this.outboxPanel = new OutboxPanel(this.outbox);
    this.manualTrackForm = new ManualTrackForm(this.tracker, this.map, this.clock, this.selection);
    // The form needs the clicks on the map, and the room of the outbox.
    getElement("manual-position", HTMLElement).onfocus = () => {
      this.measureTool.close();
      this.outboxPanel.setOpen(false);
      this.mergePanel.close();
    };
    this.mergePanel = new MergePanel(
      this.tracker,
      () => this.session.client,
      (trackId) => this.selection.selectTrack(trackId),
    );
    this.amendForm = new AmendForm(this.tracker, (track) => this.manualTrackForm.openForm(track));
    this.demoOffer = new DemoOffer(this.session, (postName) => {
      this.store.updateState({ showsCluster: true });
      this.store.updateQuery({ search: `${postName}/` });
    });
  }

  start(): void {
    const { store } = this;
    const { role } = this.session.status;
    document.body.dataset.role = role;
    getElement("cluster-toggle", HTMLElement).onclick = () =>
      store.updateState({ showsCluster: !store.state.showsCluster });
    getElement("zoom-fit", HTMLElement).onclick = () => {
      store.updateState({ isFollowing: false });
      void this.fitTracks();
    };
    getElement("measure-toggle", HTMLElement).onclick = () => this.toggleMeasuring();
    listenForSignOut(this.tracker, () => this.signOut(""));
    listenForShortcuts({
      "/": () => getElement("search", HTMLInputElement).select(),
      f: () => this.selection.toggleFollowing(),
      m: () => this.toggleMeasuring(),
      ...(role !== "viewer" && {
        n: () => {
          if (!this.playback.isActive) this.manualTrackForm.focusForm();
        },
      }),
      Escape: () => this.onEscape(),
    });
    showOperationCards(this.tracker);
    this.session.startPolling();
    this.connectStream();
    this.onViewChanged(true);
    if (this.pageOrigin.requestedPost) this.moveToPost(this.pageOrigin.requestedPost);
  }

  private async submitOperation(operation: Operation): Promise<UpdateResult> {
    const { trackId, change, decidedAtMillis: timeMillis } = operation;
    if (change.method === "DELETE")
      this.worker.sendCommand({ type: "drop_retained", trackId, timeMillis });
    return this.session.submitOperation(operation);
  }

  private signOut(message: string): void {
    this.clusterLog.setLostPostsAcknowledged(false);
    this.pageOrigin.signOut(message);
  }

  private connectStream(): void {
    const { url, token } = this.session.client;
    this.worker.sendCommand({
      type: "connect",
      source: this.session.isRevoked ? null : { url, token, post: this.session.status.post },
      filter: this.store.state.filter,
    });
    if (this.session.isRevoked) this.playback.close();
    else this.requestPlayback();
  }

  private requestPlayback(): void {
    const { url, token } = this.session.client;
    const { timeMillis } = this.playback;
    const isLive = timeMillis === null || this.session.isRevoked;
    this.worker.sendCommand({
      type: "playback",
      request: isLive ? null : { url, token, timeMillis },
    });
    this.worker.invalidateScene();
  }

  private moveToPost(name: string): void {
    requestMove(this.session, name, (title, detail) =>
      this.banners.showNotice(title, detail, this.clock.getTimeMillis()),
    );
  }

  private onMoved(previousPost: string, automatic: boolean): void {
    this.connectStream();
    // By then the attempts at the previous post have ended as unknown.
    setTimeout(() => this.tracker.retryOpenOperations());
    const detail = describeMove(this.session, previousPost, automatic);
    this.banners.showNotice("Moved", detail, this.clock.getTimeMillis());
  }

  private onStatus(status: PostStatus, requestedAtMillis: number): void {
    // The clock of a post that is not connected can be the wrong one.
    this.clock.addSample(status.time, status.state === "connected" ? requestedAtMillis : undefined);
    if (this.session.isRevoked) {
      this.connectStream();
      return;
    }
    this.clusterLog.addStatus(status);
    this.demoOffer.refreshStatus();
    this.retainedAlertCheck.addStatus(status);
    this.outbox.moveQueuedReports(status.post, this.session.directory, this.session.client.token);
    void this.outbox.refreshEntries(this.session.client, status);
    void this.selection.checkAbsentTrack(this.session.client);
    void this.mergePanel.refreshDuplicates(this.session.client);
    if (status.base_map_url)
      this.map.setBaseMapUrl(new URL(status.base_map_url, this.session.client.url).href);
  }

  private onViewChanged(fromUrl: boolean): void {
    const { camera, showsCluster, playbackMillis } = this.store.state;
    if (fromUrl) this.playback.setTime(playbackMillis);
    if (fromUrl && camera) {
      this.onCameraChosen();
      this.map.setViewport(camera);
    }
    getElement("cluster", HTMLElement).hidden = !showsCluster;
    getElement("cluster-toggle", HTMLElement).ariaPressed = String(showsCluster);
    this.worker.invalidateScene();
  }

  private onCameraChosen(): void {
    this.isFitPending = false;
    this.selection.onCameraChosen();
  }

  private onViewportChanged(): void {
    const { x, y, zoom } = this.map.viewport;
    this.store.updateState({ camera: this.isFitPending ? null : { x, y, zoom } });
  }

  private async onMapClick(position: Point, track: PickedTrack | null): Promise<void> {
    if (this.manualTrackForm.isOpen && !this.measureTool.isOpen) {
      this.manualTrackForm.setPosition(position);
      return;
    }
    const trackId =
      track && "slot" in track
        ? await this.worker.sendQuery({ type: "pick", ...track })
        : (track?.id ?? null);
    if (trackId !== null && !this.measureTool.isOpen) this.mergePanel.chooseTrack(trackId);
    if (!this.measureTool.isOpen) this.selection.selectByClick(trackId);
    else if (trackId === null) this.measureTool.addPoint(position);
    else this.measureTool.addTrack(trackId);
  }

  private toggleMeasuring(): void {
    if (this.measureTool.isOpen) this.measureTool.close();
    else this.measureTool.open(this.selection.shownId);
  }

  private async fitTracks(): Promise<void> {
    const corners = await this.worker.sendQuery({
      type: "extent",
      request: this.createSceneRequest(),
    });
    if (corners) this.map.fitCorners(corners);
  }

  private onBannerAction(action: BannerAction, trackId?: string): void {
    // Every banner is about the present, but an acknowledgement shows nothing.
    if (action !== "acknowledge") this.playback.close();
    if (action === "show_cluster") this.store.updateState({ showsCluster: true });
    else if (action === "show_outbox") this.outboxPanel.setOpen(true);
    else if (action === "acknowledge") this.clusterLog.setLostPostsAcknowledged(true);
    else this.store.updateQuery({ subset: action, search: "" });
    if (trackId) this.selection.selectTrack(trackId);
    if (action === "local") {
      this.store.updateFilter(NO_FILTER);
      this.listPanel.selectBestMatch();
    }
  }

  private onEscape(): void {
    if (this.map.isDrawingArea) this.map.setDrawingArea(false);
    else if (this.measureTool.isOpen) this.measureTool.close();
    else if (this.manualTrackForm.isOpen) this.manualTrackForm.cancelReport();
    else if (this.outboxPanel.isOpen) this.outboxPanel.setOpen(false);
    else if (this.mergePanel.isOpen) this.mergePanel.close();
    else this.selection.selectTrack(null);
  }

  private createSceneRequest(): SceneRequest {
    const { filter, query, selectedId } = this.store.state;
    const { status } = this.session;
    return {
      timeMillis: this.clock.getDisplayTimeMillis(),
      staleAfterMillis: DOMAINS.map((domain) => status.stale_after_ms[domain]),
      ownerlessShards: getOwnerlessShards(status).map(({ shard }) => shard),
      viewport: this.map.viewport,
      filter,
      query,
      selectedId,
      watchedIds: [this.measureTool, this.mergePanel, this.outboxPanel].flatMap(
        ({ trackIds }) => trackIds,
      ),
      ...this.listPanel.getListRequest(),
    };
  }

  private showScene(scene: Scene): void {
    const { session, store, clusterLog } = this;
    const { filter, selectedId, showsCluster } = store.state;
    const timeMillis = this.clock.getDisplayTimeMillis();
    this.session.isStreamTransferring = scene.health.isTransferring;
    const inputs = {
      timeMillis,
      session,
      scene,
      lostPosts: clusterLog.state.lostPosts,
      outboxEntries: this.outbox.entries,
      hasBaseMapFailed: this.map.hasBaseMapFailed,
      isMapContextLost: this.map.isContextLost,
    };
    const postCondition = getPostCondition(inputs);
    this.banners.showConditions(getConditions(inputs), timeMillis, scene.health.phase === "live");
    this.playback.showState(scene.playback, capitalizeText(session.status.post));
    getElement("playback-toggle", HTMLButtonElement).disabled = this.manualTrackForm.isOpen;
    this.statusBar.showScene(scene, session, getMapCondition(inputs) ?? postCondition, timeMillis);
    if (showsCluster)
      showCluster(session, clusterLog.state.events, (name, url) =>
        this.pageOrigin.canConnectTo(url) || !session.isAnswering
          ? this.moveToPost(name)
          : this.pageOrigin.replacePage(name),
      );
    this.map.showScene(
      session.isRevoked ? scene : this.recordedTrail.extendScene(scene, session.client, timeMillis),
      filter.area,
    );
    this.retainedAlertCheck.checkAlerts(scene.contacts.retainedAlerts, session);
    this.measureTool.showTracks(scene.watchedTracks);
    this.mergePanel.showPairs(scene.watchedTracks);
    this.outboxPanel.showEntries(session.status, scene.watchedTracks);
    this.filterPanel.showState();
    this.pageOrigin.showViewLink();
    this.listPanel.showPage(scene);
    // A scene that was built for an earlier selection must not fill the panel of this one.
    if (scene.selectedId === selectedId && scene.selected)
      this.mergePanel.showTrack(scene.selected.track);
    if (scene.selectedId === selectedId && scene.playback) {
      this.selection.showScene(scene, [], scene.playback.timeMillis);
    } else if (scene.selectedId === selectedId) {
      this.amendForm.showTrack(scene.selected?.track ?? null);
      this.manualTrackForm.showScene(scene);
      this.selection.showScene(scene, session.status.shards, timeMillis);
    }
    const hasTracks = scene.countByAgeClass.some(Boolean) || scene.contacts.count > 0;
    if (this.isFitPending && ["live", "unconfirmed"].includes(scene.health.phase) && hasTracks) {
      this.isFitPending = false;
      void this.fitTracks();
    }
    const hasOpenWork =
      this.tracker.entries.some(isOpen) ||
      scene.contacts.retainedCount > 0 ||
      this.manualTrackForm.isOpen ||
      this.playback.isActive ||
      this.mergePanel.isOpen ||
      this.amendForm.hasInput;
    this.pageOrigin.replacePageIfRequired(!postCondition && !hasOpenWork);
  }
}
