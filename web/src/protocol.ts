// What tabs and the worker say to each other.
//
// Each tab has a worker, and the one that holds the leader's lock runs the node. Each open node is a client, with a BroadcastChannel of its own to that
// worker. Clients and workers each hold a lock for as long as they live, so the other side learns of a kill by waiting for it.

import type { ErrorCode } from "./errors.js";
import type { Folder } from "./folder.js";

/** The names of one folder's locks and channels. */
export function namesOf(folder: string) {
  const prefix = `skein:${encodeURIComponent(folder)}`;
  return {
    directory: prefix.replace(":", "-"),
    leader: `${prefix}:leader`,
    /** Each client holds this one, shared. */
    open: `${prefix}:open`,
    lobby: `${prefix}:lobby`,
    client: (id: string) => `${prefix}:client:${id}`,
    run: (id: string) => `${prefix}:run:${id}`,
  };
}

/** Takes a lock, and returns the function that releases it. */
export function hold(name: string, mode: LockMode = "exclusive"): Promise<() => void> {
  return new Promise((taken, failed) => {
    navigator.locks.request(name, { mode }, () => new Promise<void>((release) => taken(release))).catch(failed);
  });
}

/** Waits until the holder of a lock has released it, or has died. */
export async function outlive(name: string): Promise<void> {
  await navigator.locks.request(name, { mode: "shared" }, () => {});
}

export type Pairs = [name: string, value: string][];
export type Bytes = Uint8Array<ArrayBuffer>;

/** What a tab tells its worker. The options are those of cmd/skein-web, in JSON. */
export interface Start {
  folder: string;
  /** The tab's own ID as a client. */
  client: string;
  options: string;
  key: Bytes | undefined;
  /** The folder as the client found it. No later one of that name is opened, or the key would be stored in it. */
  found: Folder;
}

export interface Failure {
  type: "failed";
  code: ErrorCode;
  message: string;
}

/** What a worker tells its tab. It ends itself after a failure. */
export type ToTab = { type: "leading" } | Failure;

/** A worker says "started" once, and each client answers with "hello". A new client says that at once. */
export type InLobby = { type: "started" } | { type: "hello"; client: string; key: Bytes | undefined };

/** A request of the HTTP API. */
export interface ApiRequest {
  method: string;
  path: string;
  headers: Pairs;
  body: Bytes | Blob;
  filesToken?: string | undefined;
}

/** A piece of a reply. Only the first has headers. The worker sends the next after a "more". */
export interface Chunk {
  status: number;
  headers: Pairs;
  data: Bytes;
  last: boolean;
}

export type ToWorker = { run: string; id: number } & ({ type: "request"; request: ApiRequest } | { type: "more" } | { type: "cancel" });

export type ToClient =
  | { type: "welcome"; run: string; storage: string }
  | { type: "refused"; code: ErrorCode; message: string }
  | { type: "chunk"; id: number; chunk: Chunk }
  | (Failure & { id: number });
