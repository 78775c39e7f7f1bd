// The dedicated worker. It runs the node, and passes it the requests of all tabs.

import "./wasm_exec.js";
import { type ErrorCode, STORAGE_LOST } from "./errors.js";
import type { Host, Program } from "./host.js";
import { type ApiRequest, type Bytes, hold, type InLobby, namesOf, outlive, type Start, type ToClient, type ToLeader, type ToWorker } from "./protocol.js";

interface Call {
  aborter: AbortController;
  more?: () => void;
}

const run = crypto.randomUUID();
const clients = new Map<string, Client>();
/** Once this is set, no reply leaves: it could describe a folder that no longer exists. */
let ended = false;

function end(report: ToLeader): void {
  if (ended) return;
  if (report.type === "failed") for (const client of clients.values()) client.failAll(report.code, report.message);
  ended = true;
  postMessage(report);
}

class Client {
  readonly #calls = new Map<number, Call>();

  constructor(private readonly channel: BroadcastChannel, private readonly host: Host, private readonly program: Program) {
    channel.onmessage = ({ data }: MessageEvent<ToWorker>) => {
      if (data.run !== run) return; // its client fails it when it learns of this run
      if (data.type === "request") this.#serve(data.id, data.request).catch((error: unknown) => this.#fail(data.id, "internal", String(error)));
      if (data.type === "more") this.#calls.get(data.id)?.more?.();
      if (data.type === "cancel") this.#cancel(data.id);
    };
  }

  post(message: ToClient): void {
    if (!ended) this.channel.postMessage(message);
  }

  async #serve(id: number, { method, path, headers, body, filesToken }: ApiRequest): Promise<void> {
    const call: Call = { aborter: new AbortController() };
    const { signal } = call.aborter;
    this.#calls.set(id, call);
    const bytes = body instanceof Blob ? new Uint8Array(await body.arrayBuffer()) : body;
    this.host.filesToken = filesToken ?? this.host.filesToken;
    this.program.serve({
      method, path, headers, body: bytes, signal,
      fail: (code, message) => this.#fail(id, code, message),
      write: async (chunk) => {
        signal.throwIfAborted();
        this.post({ type: "chunk", id, chunk });
        if (chunk.last) this.#calls.delete(id);
        else await new Promise<void>((resolve) => { call.more = resolve; });
        signal.throwIfAborted();
      },
    });
  }

  #cancel(id: number): void {
    const call = this.#calls.get(id);
    this.#calls.delete(id);
    call?.aborter.abort();
    call?.more?.();
  }

  #fail(id: number, code: ErrorCode, message: string): void {
    if (this.#calls.delete(id)) this.post({ type: "failed", id, code, message });
  }

  failAll(code: ErrorCode, message: string): void {
    for (const id of this.#calls.keys()) this.#fail(id, code, message);
  }

  close(): void {
    for (const id of this.#calls.keys()) this.#cancel(id);
    this.channel.close();
  }
}

function admitClients(folder: string, host: Host, program: Program): void {
  const names = namesOf(folder);
  function admit(id: string, key: Bytes | undefined): void {
    let client = clients.get(id);
    if (!client) {
      clients.set(id, (client = new Client(new BroadcastChannel(names.client(id)), host, program)));
      void outlive(names.client(id)).then(() => {
        clients.get(id)?.close();
        clients.delete(id);
      });
    }
    if (key && !program.hasKey(key)) client.post({ type: "refused", code: "wrong_key", message: "the folder is open under another key" });
    else client.post({ type: "welcome", run, storage: program.storage });
  }
  const lobby = new BroadcastChannel(names.lobby);
  lobby.onmessage = ({ data }: MessageEvent<InLobby>) => data.type === "hello" && admit(data.client, data.key);
  lobby.postMessage({ type: "started" } satisfies InLobby);
  postMessage({ type: "ready", marker: program.marker } satisfies ToLeader);
}

async function start({ folder, client, options, key }: Start): Promise<void> {
  // When Chromium deletes a site's storage, open pages keep the old set of locks. Those guard nothing, and new workers cannot see them.
  const { held } = await navigator.locks.query();
  if (!held?.some(({ name }) => name === namesOf(folder).client(client))) return end({ type: "failed", code: "storage_lost", message: STORAGE_LOST });
  const go = new Go();
  const [{ instance }, directory] = await Promise.all([
    WebAssembly.instantiateStreaming(fetch(new URL("./skein.wasm", import.meta.url)), go.importObject),
    navigator.storage.getDirectory().then((root) => root.getDirectoryHandle(namesOf(folder).directory, { create: true })),
    hold(namesOf(folder).run(run)),
  ]);
  const host: Host = {
    folder: directory, options, key, filesToken: "",
    ready: (program) => admitClients(folder, host, program),
    failed: (code, message) => end({ type: "failed", code, message }),
    gone: () => end({ type: "gone" }),
  };
  Object.assign(globalThis, { skeinHost: host });
  await go.run(instance);
  host.failed("internal", "the node has crashed, and the console says why");
}

onmessage = ({ data }: MessageEvent<Start>) => {
  start(data).catch((error: unknown) => {
    const full = error instanceof DOMException && error.name === "QuotaExceededError";
    end({ type: "failed", code: full ? "full" : "start_failed", message: `the node did not start: ${String(error)}` });
  });
};
