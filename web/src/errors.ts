import type { components } from "./openapi.js";

type Problem = components["schemas"]["Problem"];

/** The codes of the HTTP API, and those that only a browser has. */
export type ErrorCode =
  | Problem["code"]
  | "interrupted" // the tab that ran the node went away during the call
  | "storage_lost" // the browser has deleted the node's folder
  | "start_failed" // the worker or its WebAssembly did not load
  | "unsupported" // the browser lacks something, or the page is not a secure context
  | "locked"
  | "wrong_key"
  | "timeout";

/** What every call rejects with, unless its signal was aborted. */
export class SkeinError extends Error {
  override readonly name = "SkeinError";

  /** @param start After "trimmed", the position from which the log can still be read. */
  constructor(readonly code: ErrorCode, message: string, readonly start?: string) {
    super(message);
  }
}

export const STORAGE_LOST = "the browser has deleted this site's storage: reload the page, and join the channels again";

/** Reads the body of an error reply. */
export function errorOf(body: unknown): SkeinError {
  const { code, error, start } = body as Problem;
  return new SkeinError(code, error, start);
}

export const hasCode = (error: unknown, code: ErrorCode): boolean => error instanceof SkeinError && error.code === code;
