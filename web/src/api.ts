// Calls of the HTTP API, which go on by themselves when another tab takes the node over.

import type { Connection } from "./connection.js";
import { errorOf, hasCode, SkeinError } from "./errors.js";
import type { Bytes, Pairs } from "./protocol.js";

/** The pause before a retry, since a node that is repairing its disk may cut the same reply short again. */
const RETRY_MS = 50;

export interface Abortable {
  signal?: AbortSignal | undefined;
}

export interface CallOptions extends Abortable {
  query?: Record<string, string | number | boolean | undefined>;
  headers?: Pairs;
  json?: object;
  body?: Bytes | Blob;
  /** The idempotency key. */
  key?: string;
  filesToken?: string | undefined;
  /** An earlier try was interrupted. */
  repeated?: boolean;
}

type CamelCase<Name> = Name extends `${infer First}_${infer Rest}` ? `${First}${Capitalize<CamelCase<Rest>>}` : Name;

/** A type of the HTTP API, with its field names in camel case. */
export type Camel<T> = T extends (infer Item)[] ? Camel<Item>[] : T extends object ? { [Name in keyof T as CamelCase<Name>]: Camel<T[Name]> } : T;

function camel(value: unknown): unknown {
  if (Array.isArray(value)) return value.map(camel);
  if (typeof value !== "object" || value === null) return value;
  return Object.fromEntries(Object.entries(value).map(([name, field]) => [name.replace(/_(.)/g, (_, letter: string) => letter.toUpperCase()), camel(field)]));
}

/** Adds a reply's body to chunks. A Response's own methods would replace the error of a broken stream with a TypeError. */
export async function collect(response: Response, chunks: Bytes[] = []): Promise<Bytes[]> {
  await response.body?.pipeTo(new WritableStream({ write: (chunk) => void chunks.push(chunk) }));
  return chunks;
}

async function jsonOf(response: Response): Promise<unknown> {
  const decoder = new TextDecoder();
  const text = (await collect(response)).map((chunk) => decoder.decode(chunk, { stream: true })).join("");
  return text ? camel(JSON.parse(text)) : undefined;
}

/** Repeats a step for as long as it is interrupted. The step must be harmless to repeat. */
export async function persist<T>(step: (repeated: boolean) => Promise<T>): Promise<T> {
  for (let repeated = false; ; repeated = true) {
    try {
      return await step(repeated);
    } catch (error) {
      if (!hasCode(error, "interrupted")) throw error;
    }
    await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
  }
}

export class Api {
  constructor(readonly connection: Connection) {}

  /** Makes a request once, and throws the error that its reply has. */
  async once(method: string, path: string, { query = {}, headers = [], json, body, key, filesToken, repeated, signal }: CallOptions = {}): Promise<Response> {
    const parameters = new URLSearchParams(Object.entries(query).flatMap(([name, value]) => (value === undefined ? [] : [[name, String(value)]])));
    if (key !== undefined) headers = [...headers, ["Idempotency-Key", `"${key.replace(/["\\]/g, "\\$&")}"`]];
    body ??= new TextEncoder().encode(json ? JSON.stringify(json) : "");
    const response = await this.connection.request({ method, path: `/v1${path}?${parameters}`, headers, body, filesToken }, signal, repeated);
    if (response.headers.has("Location")) throw new SkeinError("not_found", `no such ID in ${path}`); // such as ".."
    if (!response.ok) throw errorOf(await jsonOf(response));
    return response;
  }

  /** Makes a request that is harmless to repeat, and returns its JSON. */
  call<T = void>(method: string, path: string, options?: CallOptions): Promise<T> {
    return persist(async (repeated) => (await jsonOf(await this.once(method, path, { ...options, repeated }))) as T);
  }

  /** Yields the data of the server-sent events with a name. After an interruption it asks again, with the options of that moment. */
  async *events<T>(path: string, name: string, options: () => CallOptions): AsyncGenerator<T, void> {
    for (;;) {
      try {
        for await (const event of eventsOf(await this.once("GET", path, options()))) {
          options().signal?.throwIfAborted(); // one chunk may hold many events
          this.connection.ended.throwIfAborted();
          if (event.name === "error") throw errorOf(event.data);
          if (event.name === name) yield camel(event.data) as T;
        }
        return;
      } catch (error) {
        if (!hasCode(error, "interrupted")) throw error;
      }
    }
  }
}

async function* eventsOf(response: Response): AsyncGenerator<{ name: string; data: unknown }> {
  const reader = response.body!.getReader();
  const decoder = new TextDecoder();
  try {
    for (let rest = ""; ; ) {
      const { done, value } = await reader.read();
      if (done) return;
      const blocks = (rest + decoder.decode(value, { stream: true })).split("\n\n");
      rest = blocks.pop()!;
      for (const block of blocks) {
        const data = /^data: (.*)/m.exec(block)?.[1];
        if (data) yield { name: /^event: (.*)/.exec(block)?.[1] ?? "message", data: JSON.parse(data) };
      }
    }
  } finally {
    await reader.cancel().catch(() => {}); // it rejects if the stream has broken, which the read has reported
  }
}
