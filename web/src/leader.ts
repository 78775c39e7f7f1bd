// A tab's turns at running the worker. Only a dedicated worker may use files synchronously, so a SharedWorker cannot do that.

import { SkeinError } from "./errors.js";
import { namesOf, type Start, type ToLeader } from "./protocol.js";

/** How long a tab whose worker has failed waits before it queues again. */
const RETRY_MS = 1000;
/** How often the leader looks for its folder. */
const WATCH_MS = 1000;

/** Resolves once the folder is deleted, or the signal is aborted. A worker that was using a file at that moment may hang, and never tell. */
async function deletion(folder: string, marker: string, signal: AbortSignal): Promise<void> {
  for (let directory: FileSystemDirectoryHandle | undefined; !signal.aborted; await new Promise((resolve) => setTimeout(resolve, WATCH_MS))) {
    try {
      directory ??= await (await navigator.storage.getDirectory()).getDirectoryHandle(namesOf(folder).directory);
      // It is not awaited past the next look, since a call during the deletion may never settle.
      await Promise.race([directory.getFileHandle(marker), new Promise((resolve) => setTimeout(resolve, WATCH_MS))]);
    } catch (error) {
      if ((error as DOMException).name === "NotFoundError") return;
    }
  }
}

/** Runs a worker until it ends or the signal is aborted, and returns its failure, if any. */
function runWorker(start: Start, signal: AbortSignal): Promise<SkeinError | undefined> {
  const worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module", name: "skein" });
  const ended = new AbortController();
  return new Promise<SkeinError | undefined>((resolve) => {
    signal.addEventListener("abort", () => resolve(undefined), { signal: ended.signal });
    worker.onmessage = ({ data }: MessageEvent<ToLeader>) => {
      if (data.type === "ready") void deletion(start.folder, data.marker, ended.signal).then(() => resolve(undefined));
      else resolve(data.type === "failed" ? new SkeinError(data.code, data.message) : undefined);
    };
    worker.onerror = (event) => resolve(new SkeinError("start_failed", `the worker has failed: ${event.message || "its script did not load"}`));
    worker.postMessage(start);
  }).finally(() => {
    ended.abort();
    worker.terminate(); // a kill loses nothing that was saved
  });
}

async function takeTurns(start: Start, signal: AbortSignal, failed: (error: SkeinError) => void): Promise<void> {
  while (!signal.aborted) {
    const failure = await navigator.locks
      .request(namesOf(start.folder).leader, { signal }, () => (signal.aborted ? undefined : runWorker(start, signal)))
      .catch((error: unknown) => new SkeinError("start_failed", `the worker did not start: ${String(error)}`));
    if (!failure || signal.aborted) continue;
    failed(failure);
    if (!signal.aborted) await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
  }
}

/** Queues this tab to run the worker. The function that it returns ends that, and resolves once the tab's turn is over. */
export function lead(start: Start, failed: (error: SkeinError) => void): () => Promise<void> {
  let turns = new AbortController();
  let running = Promise.resolve();
  function resume(): void {
    turns.abort();
    turns = new AbortController();
    running = takeTurns(start, turns.signal, failed);
  }
  resume();

  // A frozen page freezes its worker, and would keep its turn.
  const listening = new AbortController();
  const { signal } = listening;
  addEventListener("pagehide", () => turns.abort(), { signal });
  addEventListener("pageshow", ({ persisted }) => persisted && resume(), { signal });
  document.addEventListener("freeze", () => turns.abort(), { signal });
  document.addEventListener("resume", resume, { signal });
  return () => {
    listening.abort();
    turns.abort();
    return running;
  };
}
