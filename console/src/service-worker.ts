// Keeps a copy of the console's files, so that a reload works while the post that served them is
// down. Every page load renews all files together, so they always belong to one version.

const CACHE_NAME = "console";
const FILE_PATHS = [
  "/",
  "/main.js",
  "/worker.js",
  "/style.css",
  "/icon.svg",
  "/countries-50m.json",
];
/** A page load waits this long for the post before it uses the copy. */
const RENEWAL_TIMEOUT_MILLIS = 1000;

// TypeScript cannot load its DOM and WebWorker libraries in one project.
interface ExtendableEvent extends Event {
  waitUntil(promise: Promise<unknown>): void;
}
interface FetchEvent extends ExtendableEvent {
  request: Request;
  respondWith(response: Promise<Response>): void;
}
declare function skipWaiting(): Promise<void>;

async function renewFiles(): Promise<void> {
  await (await caches.open(CACHE_NAME)).addAll(FILE_PATHS);
}

async function getFile(path: string): Promise<Response> {
  return (await caches.match(path, { ignoreVary: true })) ?? fetch(path);
}

addEventListener("install", (event) =>
  (event as ExtendableEvent).waitUntil(renewFiles().then(() => skipWaiting())),
);

addEventListener("fetch", (untypedEvent) => {
  const event = untypedEvent as FetchEvent;
  const { origin, pathname } = new URL(event.request.url);
  if (origin !== location.origin || !FILE_PATHS.includes(pathname)) return;
  if (event.request.mode !== "navigate") {
    event.respondWith(getFile(pathname));
    return;
  }
  const renewal = renewFiles().catch(() => undefined);
  const timeout = new Promise((resolve) => setTimeout(resolve, RENEWAL_TIMEOUT_MILLIS));
  event.waitUntil(renewal);
  event.respondWith(Promise.race([renewal, timeout]).then(() => getFile(pathname)));
});
