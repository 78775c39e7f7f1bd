// What the worker's script offers the Go program in cmd/skein-web, as the global skeinHost.

import type { ErrorCode } from "./errors.js";
import type { Bytes, Chunk, Pairs } from "./protocol.js";

/** One request, and the way back to its client. */
export interface Exchange {
  method: string;
  path: string;
  headers: Pairs;
  body: Bytes;
  signal: AbortSignal;
  /** Resolves when the client wants more, and rejects if it has gone. */
  write(chunk: Chunk): Promise<void>;
  fail(code: ErrorCode, message: string): void;
}

/** The running node. */
export interface Program {
  /** The ID of its folder. */
  storage: string;
  serve(exchange: Exchange): void;
  hasKey(seed: Bytes): boolean;
}

export interface Host {
  folder: FileSystemDirectoryHandle;
  options: string;
  key: Bytes | undefined;
  /** The token of the latest request that had one. */
  filesToken: string;
  ready(program: Program): void;
  failed(code: ErrorCode, message: string): void;
  /** Reports whether the browser has deleted the folder, and then ends the worker. It rejects if the browser cannot tell. */
  deleted(): Promise<boolean>;
}
