import { type Abortable, Api, type Camel, collect, persist } from "./api.js";
import { Channel, type ChannelStatus } from "./channel.js";
import { Connection } from "./connection.js";
import { SkeinError } from "./errors.js";
import { failInStorage, lacks, storageError } from "./folder.js";
import type { components } from "./openapi.js";
import { type Bytes, namesOf, type Pairs } from "./protocol.js";

export type NodeStatus = Camel<components["schemas"]["Node"]>;

/** Tabs that open one folder share one node, which has the options of the tab that runs it. So give them all the same. */
export interface OpenOptions extends Abortable {
  /** The folder in the site's storage, such as a user's ID. The default is "default". */
  folder?: string;
  /** The tunnel, as "wss://host" or "wss://host:port". The default is the page's own host. */
  tunnel?: string;
  /** Introducers as "host:port", which new channels take and all fall back on. */
  introducers?: string[];
  /** The 32 bytes of an Ed25519 seed. The default is the folder's key, or a new one. */
  key?: Uint8Array;
  /** How many unconfirmed messages a channel holds before `send` fails. */
  outboxLimit?: number;
  files?: FileOptions;
}

export interface FileOptions {
  /** The URL of your signer. */
  signer: string;
  /** The origins of your object store. */
  allow: string[];
  /** Returns the user's bearer token for the signer. It is called for each transfer. */
  token?: () => string | Promise<string>;
  /** The largest file, in bytes. The default is 50 MB, since a transfer is held in memory. */
  maxSize?: number;
}

export interface ChannelOptions extends Abortable {
  /** Removes the oldest messages past this size or age. The default is no limit. */
  retainBytes?: number;
  retainSeconds?: number;
}

const DEFAULT_FOLDER = "default";
const DEFAULT_MAX_FILE = 50e6;
/** How long a worker that was ended may still run. */
const RELEASE_MS = 10_000;
/** How long a lock may outlast its holder, and how often `destroy` tries meanwhile. */
const UNLOCK_MS = 2000;
const RELEASE_POLL_MS = 50;

async function checkSupport(): Promise<void> {
  if (typeof document === "undefined" || !navigator.locks || !navigator.storage?.getDirectory) {
    throw new SkeinError("unsupported", "Skein needs a page on https or localhost, in a browser with Web Locks and the origin private file system");
  }
  await navigator.storage.getDirectory().catch(failInStorage);
}

/** Opens the node in a folder of the site's storage, and makes it if need be. The node rejoins its channels and resends what is unconfirmed. */
export async function open({ folder = DEFAULT_FOLDER, tunnel, introducers, key, outboxLimit, files, signal }: OpenOptions = {}): Promise<SkeinNode> {
  await checkSupport();
  signal?.throwIfAborted();
  if (key !== undefined && !(key instanceof Uint8Array)) throw new SkeinError("bad_request", "a key is a Uint8Array of 32 bytes");
  const limited = files && { ...files, signer: new URL(files.signer, location.href).href, maxSize: files.maxSize || DEFAULT_MAX_FILE };
  const options = JSON.stringify({ tunnel: tunnel ?? `wss://${location.host}`, introducers, outboxLimit, files: limited });
  const api = new Api(await Connection.open({ folder, options, key: key && new Uint8Array(key) }));
  try {
    return new SkeinNode(api, (await api.call<NodeStatus>("GET", "/node", { signal })).key, limited);
  } catch (error) {
    api.connection.close();
    throw error;
  }
}

/** Deletes a folder with its key and its unconfirmed messages, as at a logout. It fails with "locked" while any tab has it open. */
export async function destroy(folder = DEFAULT_FOLDER): Promise<void> {
  await checkSupport();
  const names = namesOf(folder);
  // The locks of a node that has just been closed are not free at once. A frozen tab has the folder open, and is no leader.
  const locked = async (name: string, ms: number, then: () => Promise<void>): Promise<void> => navigator.locks.request(name, { signal: AbortSignal.timeout(ms) }, then);
  await locked(names.open, UNLOCK_MS, () => locked(names.leader, RELEASE_MS, () => removeDirectory(names.directory))).catch((error: Error) => {
    if (error.name === "TimeoutError" || error.name === "NoModificationAllowedError") throw new SkeinError("locked", "a tab has the folder open");
    throw error instanceof SkeinError ? error : storageError(error);
  });
}

async function removeDirectory(name: string): Promise<void> {
  const root = await navigator.storage.getDirectory();
  if (await lacks(root, name)) return;
  for (const deadline = Date.now() + UNLOCK_MS; Date.now() < deadline; await new Promise((resolve) => setTimeout(resolve, RELEASE_POLL_MS))) {
    try {
      return await root.removeEntry(name, { recursive: true });
    } catch (error) {
      if ((error as DOMException).name !== "NoModificationAllowedError") throw error;
    }
  }
  await wipe(await root.getDirectoryHandle(name));
}

function wipe(directory: FileSystemDirectoryHandle): Promise<void> {
  const worker = new Worker(new URL("./wipe.js", import.meta.url), { type: "module", name: "skein" });
  return new Promise<void>((resolve, reject) => {
    worker.onmessage = ({ data }: MessageEvent<DOMException | undefined>) => (data ? reject(data) : resolve());
    worker.onerror = () => reject(new SkeinError("start_failed", "the script that empties the files did not load"));
    worker.postMessage(directory);
  }).finally(() => worker.terminate());
}

/** One member: a key and a folder, in any number of channels. */
export class SkeinNode {
  /** Whether the browser has promised not to evict the site's storage. Some browsers ask the user first. */
  readonly persisted: Promise<boolean> = navigator.storage.persist().catch(() => false);
  readonly #api: Api;
  readonly #files: FileOptions | undefined;
  readonly #channels = new Map<string, Channel>();

  /** @internal */
  constructor(api: Api, readonly key: string, files: FileOptions | undefined) {
    this.#api = api;
    this.#files = files;
    // Without this hint the node finds the network again too, but later.
    addEventListener("online", () => void api.call("POST", "/node/network-changed").catch(() => {}), { signal: this.closed });
  }

  /** It is aborted by `close`, or when the browser has deleted the folder. Its reason is the error that all calls then get. */
  get closed(): AbortSignal {
    return this.#api.connection.ended;
  }

  /** Gives one object for each channel, since that object keeps its sends in order. */
  #channelOf({ id, name }: ChannelStatus): Channel {
    const channel = this.#channels.get(id) ?? new Channel(this.#api, id, name);
    this.#channels.set(id, channel);
    return channel;
  }

  /** Starts a channel. `key` is an idempotency key. */
  async create(name: string, { key, retainBytes, retainSeconds, signal }: ChannelOptions & { key?: string } = {}): Promise<Channel> {
    const json = { name, retain_bytes: retainBytes, retain_seconds: retainSeconds };
    return this.#channelOf(await this.#api.call("POST", "/channels", { json, key: key || crypto.randomUUID(), signal }));
  }

  /** Resolves once the membership is stored, without waiting for the network. Repeating it is harmless. `fromNow` skips the history. */
  async join(invite: string, { fromNow, retainBytes, retainSeconds, signal }: ChannelOptions & { fromNow?: boolean } = {}): Promise<Channel> {
    const json = { invite, from_now: fromNow, retain_bytes: retainBytes, retain_seconds: retainSeconds };
    return this.#channelOf(await this.#api.call("POST", "/join", { json, signal }));
  }

  async channels({ signal }: Abortable = {}): Promise<Channel[]> {
    const { channels } = await this.#api.call<{ channels: ChannelStatus[] }>("GET", "/channels", { signal });
    return channels.map((status) => this.#channelOf(status));
  }

  async channel(id: string, { signal }: Abortable = {}): Promise<Channel> {
    return this.#channelOf(await this.#api.call("GET", `/channels/${encodeURIComponent(id)}`, { signal }));
  }

  status({ signal }: Abortable = {}): Promise<NodeStatus> {
    return this.#api.call("GET", "/node", { signal });
  }

  /** Encrypts a file and stores it in your object store. Send the reference that it returns in a message. */
  async upload(file: Blob, { signal }: Abortable = {}): Promise<string> {
    const limit = this.#files?.maxSize ?? DEFAULT_MAX_FILE;
    if (file.size > limit) throw new SkeinError("too_large", `the file is too large: the limit is ${limit} bytes`); // before it fills the worker's memory
    return (await this.#api.call<{ ref: string }>("POST", "/files", { body: file, filesToken: await this.#files?.token?.(), signal })).ref;
  }

  /** Fetches a file, and verifies it. The blob has no media type of its own, since another member chose its content. */
  async download(ref: string, { signal }: Abortable = {}): Promise<Blob> {
    const filesToken = await this.#files?.token?.();
    const chunks: Bytes[] = [];
    // After a reply that was cut short, a request for the rest gets that, or the reason.
    await persist(async () => {
      const from = chunks.reduce((sum, chunk) => sum + chunk.length, 0);
      const headers: Pairs = from > 0 ? [["Range", `bytes=${from}-`]] : [];
      await collect(await this.#api.once("GET", `/files/${encodeURIComponent(ref)}`, { headers, filesToken, signal }), chunks);
    });
    return new Blob(chunks, { type: "application/octet-stream" });
  }

  /** Makes any request of the HTTP API, such as a moderator's. It is not repeated, so it can fail with "interrupted". */
  async fetch(path: string, init: RequestInit = {}): Promise<Response> {
    const request = new Request(location.href, init);
    const body = init.body instanceof Blob ? init.body : new Uint8Array(await request.arrayBuffer());
    const filesToken = path.startsWith("/v1/files") ? await this.#files?.token?.() : undefined;
    return this.#api.connection.request({ method: request.method, path, headers: [...request.headers], body, filesToken }, init.signal ?? undefined);
  }

  /** Ends this tab's calls and iterators with "closed". The node goes on in any other tab that has it open. */
  async close(): Promise<void> {
    this.#api.connection.close();
  }
}
