// A tab's worker, which queues for its turn at running the node. Only a dedicated worker may use files synchronously, so a
// SharedWorker cannot do that. The page itself does not queue, since it would get its turn even while a dialog stops its script.

import { SkeinError, STORAGE_LOST } from "./errors.js";
import { type Folder, isDeleted } from "./folder.js";
import { namesOf, type Start, type ToTab } from "./protocol.js";

/** How long a tab whose worker has failed waits before it starts another. */
const RETRY_MS = 1000;
/** How often each tab looks for its folder. */
const WATCH_MS = 1000;

const sleep = (ms: number) => new Promise<void>((resolve) => setTimeout(resolve, ms));

/** Reports whether the folder was deleted before the signal was aborted. A worker that was using the storage at that moment may hang, and never tell. */
async function deletion(folder: Folder, signal: AbortSignal): Promise<boolean> {
  for (await sleep(WATCH_MS); !signal.aborted; await sleep(WATCH_MS)) {
    // It is not awaited past the next look, since a call during the deletion may never settle.
    const deleted = await Promise.race([isDeleted(folder).catch(() => false), sleep(WATCH_MS)]);
    if (deleted) return !signal.aborted;
  }
  return false;
}

/** Runs a worker until it fails or the signal is aborted. Returns its failure, unless that leaves another tab running the node. */
async function runWorker(start: Start, signal: AbortSignal): Promise<SkeinError | undefined> {
  const ended = new AbortController();
  let led = false;
  const failure = await new Promise<SkeinError | undefined>((resolve) => {
    const worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module", name: "skein" });
    ended.signal.addEventListener("abort", () => worker.terminate()); // a kill loses nothing that was saved
    signal.addEventListener("abort", () => resolve(undefined), { signal: ended.signal });
    worker.onmessage = ({ data }: MessageEvent<ToTab>) => {
      if (data.type === "leading") led = true;
      else resolve(new SkeinError(data.code, data.message));
    };
    worker.onerror = (event) => resolve(new SkeinError("start_failed", `the node did not start: ${event.message || "its script did not load, so the site may be out of reach"}`));
    worker.postMessage(start);
  }).catch((error: unknown) => new SkeinError("start_failed", `the worker did not start: ${String(error)}`));
  ended.abort();
  if (!failure || led || failure.code === "storage_lost") return failure;
  const { held } = await navigator.locks.query();
  return held?.some(({ name }) => name === namesOf(start.folder).leader) ? undefined : failure;
}

async function takeTurns(start: Start, signal: AbortSignal, failed: (error: SkeinError) => void): Promise<void> {
  for (; !signal.aborted; await sleep(RETRY_MS)) {
    const failure = await runWorker(start, signal);
    if (failure && !signal.aborted) failed(failure);
  }
}

/** Queues this tab to run the node. The function that it returns ends that. */
export function lead(start: Start, failed: (error: SkeinError) => void): () => void {
  let turns = new AbortController();
  function resume(): void {
    turns.abort();
    turns = new AbortController();
    void takeTurns(start, turns.signal, failed);
  }
  resume();

  // A frozen page freezes its worker, and would keep its turn.
  const listening = new AbortController();
  const { signal } = listening;
  void deletion(start.found, signal).then((deleted) => deleted && failed(new SkeinError("storage_lost", STORAGE_LOST)));
  addEventListener("pagehide", () => turns.abort(), { signal });
  addEventListener("pageshow", ({ persisted }) => persisted && resume(), { signal });
  document.addEventListener("freeze", () => turns.abort(), { signal });
  document.addEventListener("resume", resume, { signal });
  return () => {
    listening.abort();
    turns.abort();
  };
}
