import type { Abortable, Api, Camel } from "./api.js";
import { SkeinError } from "./errors.js";
import { contentOf, type Entry, entryOf, type Ephemeral, type RawEntry } from "./messages.js";
import type { components } from "./openapi.js";
import type { Bytes } from "./protocol.js";

export type ChannelStatus = Camel<components["schemas"]["Channel"]>;

/** Text is sent as UTF-8. */
export type Payload = string | Uint8Array;

export interface SendOptions extends Abortable {
  /** The idempotency key. Store it with the draft, so that a retry after a reload is not a second message. The default is random. */
  key?: string;
  /** The IDs of the messages that this one answers. */
  answers?: string[];
}

export interface Sent {
  id: string;
  post: string;
  /** An earlier attempt with this key had saved the message. */
  alreadySent: boolean;
}

export interface PageOptions extends Abortable {
  /** Give one of these positions, or neither for the newest page. */
  after?: string;
  before?: string;
  /** The default is 100, and the most is 1,000. */
  limit?: number;
}

interface State {
  state: "saved" | "confirmed" | "void" | "unknown";
  kept: boolean;
}

/** The longest wait that the node takes, in seconds. Callers bound theirs with a signal. */
const wait = 3600;

const voidError = () => new SkeinError("not_allowed", "a mute or a ban has overtaken the message, so sending it again needs a new key");

/** Copies a payload, since the caller may change its array while the call waits. */
function bytesOf(payload: Payload): Bytes {
  if (typeof payload === "string") return new TextEncoder().encode(payload);
  if (payload instanceof Uint8Array) return new Uint8Array(payload);
  throw new SkeinError("bad_request", "a payload is a string or a Uint8Array");
}

/** Waits for a promise, or rejects as soon as the signal is aborted. */
function unlessAborted(promise: Promise<unknown>, signal: AbortSignal | undefined): Promise<unknown> {
  return new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    const abort = () => reject(signal?.reason);
    signal?.addEventListener("abort", abort);
    promise.then(resolve, reject).finally(() => signal?.removeEventListener("abort", abort));
  });
}

/** A channel that the node is in. */
export class Channel {
  readonly #api: Api;
  readonly #path: string;
  /** Settles when all sends so far have. */
  #sends: Promise<unknown> = Promise.resolve();

  /** @internal */
  constructor(api: Api, readonly id: string, readonly name: string) {
    this.#api = api;
    this.#path = `/channels/${id}`;
  }

  /** Resolves once the message is in the browser's storage, even offline. Messages are saved in the order of the calls. */
  async send(payload: Payload, { key, answers = [], signal }: SendOptions = {}): Promise<Sent> {
    const options = { body: bytesOf(payload), key: key || crypto.randomUUID(), query: { answers: answers.join(",") || undefined }, signal };
    const earlier = this.#sends;
    const sending = unlessAborted(earlier, signal).then(() => this.#api.call<Sent & Pick<State, "state">>("POST", `${this.#path}/messages`, options));
    this.#sends = Promise.allSettled([earlier, sending]).then(() => {});
    const { id, post, state, alreadySent = false } = await sending;
    if (state === "void") throw voidError();
    return { id, post, alreadySent };
  }

  /** Yields each entry of the log that follows `after`, once and in order, and then waits for more. The default is the log's start. */
  async *messages({ after, signal }: Abortable & { after?: string | undefined } = {}): AsyncGenerator<Entry, void> {
    after ??= (await this.status({ signal })).start;
    for await (const raw of this.#api.events<RawEntry>(`${this.#path}/stream`, "message", () => ({ query: { after }, signal }))) {
      after = raw.position;
      yield entryOf(raw);
    }
  }

  /** Returns a page of the log, oldest first, without waiting. */
  page(options: PageOptions = {}): Promise<Entry[]> {
    return this.#page("messages", options);
  }

  /** Returns a page from the channel's keepers, outside the log, for a node that is far behind. Its positions are for `preview` only. */
  preview(options: PageOptions = {}): Promise<Entry[]> {
    return this.#page("preview", options);
  }

  async #page(source: string, { after, before, limit, signal }: PageOptions): Promise<Entry[]> {
    const query = { after, before: before ?? (after === undefined ? "end" : undefined), limit };
    return (await this.#api.call<{ messages: RawEntry[] }>("GET", `${this.#path}/${source}`, { query, signal })).messages.map(entryOf);
  }

  /** Resolves once other members or keepers have the message, so that losing this browser's storage does not lose it. */
  waitConfirmed(id: string, options: Abortable = {}): Promise<void> {
    return this.#waitFor(id, undefined, options);
  }

  /** Resolves once the channel's keepers have the message. */
  waitKept(id: string, options: Abortable = {}): Promise<void> {
    return this.#waitFor(id, "kept", options);
  }

  async #waitFor(id: string, until: "kept" | undefined, { signal }: Abortable): Promise<void> {
    await this.#api.call("GET", `${this.#path}/messages/${encodeURIComponent(id)}`, { query: { wait, until }, signal });
    const { states: [{ state, kept }] } = await this.#api.call<{ states: [State] }>("POST", `${this.#path}/states`, { json: { ids: [id] }, signal });
    if (state === "void") throw voidError();
    if (state === "unknown") throw new SkeinError("not_found", "the node does not hold that message");
    if (until ? !kept : state === "saved") throw new SkeinError("timeout", `the message is not yet ${until ?? "confirmed"}`);
  }

  /** Resolves once the log is up to date. */
  sync({ signal }: Abortable = {}): Promise<void> {
    return this.#api.call("POST", `${this.#path}/sync`, { query: { wait }, signal });
  }

  status({ signal }: Abortable = {}): Promise<ChannelStatus> {
    return this.#api.call("GET", this.#path, { signal });
  }

  /** Yields the status now, and after each change. */
  watch({ signal }: Abortable = {}): AsyncGenerator<ChannelStatus, void> {
    return this.#api.events(`${this.#path}/events`, "status", () => ({ signal }));
  }

  async sendEphemeral(payload: Payload, { signal }: Abortable = {}): Promise<void> {
    await this.#api.call("POST", `${this.#path}/ephemeral`, { body: bytesOf(payload), signal });
  }

  async *ephemerals({ signal }: Abortable = {}): AsyncGenerator<Ephemeral, void> {
    for await (const { from, payload } of this.#api.events<{ from: string; payload: string }>(`${this.#path}/events`, "ephemeral", () => ({ signal }))) {
      yield { from, ...contentOf(payload) };
    }
  }

  /** Returns the text that lets anybody join. */
  async invite({ signal }: Abortable = {}): Promise<string> {
    return (await this.#api.call<{ invite: string }>("GET", `${this.#path}/invite`, { signal })).invite;
  }

  /** Has a fleet of keepers hold the channel, so that members need not be online together. */
  attachFleet(pass: string, { signal }: Abortable = {}): Promise<void> {
    return this.#api.call("PUT", `${this.#path}/fleet`, { json: { fleet: pass }, signal });
  }

  /** Quits the channel. With `discard`, the node deletes it at once, with any unconfirmed messages. It can fail with "interrupted". */
  async leave({ discard = false, signal }: Abortable & { discard?: boolean } = {}): Promise<void> {
    await this.#api.once("DELETE", this.#path, { query: { discard }, signal });
  }
}
