// The node's HTTP API, and the payload that this page shares with "skein chat".

import { pass, reach } from "./access.js";
import { clip, legible } from "./dom.js";

// A browser has about six connections to a host, for all its tabs, so no request may hold one for long.
const TIMEOUT_MS = 10_000;
const NAME_WIDTH = 32;

/** Makes a request with no time limit, and returns its response. */
export async function request(method, path, { headers, signal, body, shown, sending }) {
  shown ??= await pass(signal);
  sending?.();
  const response = await reach(`/v1${path}`, shown, { method, body, signal, headers });
  if (response.ok) return response;
  const problem = await response.json();
  throw Object.assign(new Error(problem.error), { code: problem.code });
}

/**
 * Makes a request and returns its JSON, if any. A refusal has a `code` that is a string; silence has none.
 * The option `shown` is a pass, which binds the request to one run of the node. `sending` is called as the
 * request leaves, after which an abort no longer keeps the node from acting on it. `timeout` is in milliseconds.
 * @param {string} method
 * @param {string} path
 * @param {{signal?: AbortSignal, timeout?: number, body?: string, headers?: object, shown?: string, sending?: () => void}} [options]
 */
export async function call(method, path, { signal, timeout = TIMEOUT_MS, ...options } = {}) {
  const response = await request(method, path, { ...options, signal: AbortSignal.any([AbortSignal.timeout(timeout), signal].filter(Boolean)) });
  const reply = response.status === 204 ? null : await response.json();
  signal?.throwIfAborted();
  return reply;
}

/** Yields the server-sent events at path as [name, data]. EventSource cannot send a header. */
export async function* events(path, signal) {
  const reader = (await request("GET", path, { signal })).body.pipeThrough(new TextDecoderStream()).getReader();
  for (let rest = ""; ; ) {
    const { done, value } = await reader.read();
    if (done) return;
    const blocks = (rest + value).split("\n\n");
    rest = blocks.pop();
    for (const block of blocks) {
      const data = block.split("\ndata: ")[1];
      if (data) yield [block.match(/^event: (.*)/)?.[1], JSON.parse(data)];
    }
  }
}

/** Reads a base64 payload as {name, text, file, reply_to, key, written}. Anything else is plain text. */
export function decode(payload) {
  const text = new TextDecoder().decode(Uint8Array.from(atob(payload), (c) => c.charCodeAt(0)));
  const string = (value) => (typeof value === "string" ? value : "");
  try {
    const post = JSON.parse(text);
    if (typeof post.text === "string") {
      return {
        name: clip(legible(string(post.name)), NAME_WIDTH), text: post.text, file: string(post.file),
        reply_to: string(post.reply_to), key: string(post.key), written: Date.parse(string(post.written)),
      };
    }
  } catch {
    // not JSON
  }
  return { name: "", text, reply_to: "" };
}

/** Reads a message as decode reads its payload. */
export function postOf(message) {
  const absence = (message.erased && "A moderator has removed this message.") || (message.void && "This message is hidden.") ||
    (message.unsupported && "This message needs a later version of Skein.");
  return absence ? { name: "", text: absence, reply_to: "" } : decode(message.payload);
}

/** Reports whether an error says that a channel's log no longer has a position. */
export const positionLost = ({ code }) => code === "stale_position" || code === "trimmed";

/** The number of messages up to a position. */
export const indexOf = (position) => parseInt(position, 10);

/** The height of a message, with which its ID begins. */
export const heightOf = (id) => parseInt(id, 10);
