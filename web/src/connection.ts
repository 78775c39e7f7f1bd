// A tab's connection to whichever worker runs the node.

import { SkeinError, STORAGE_LOST } from "./errors.js";
import { failInStorage, makeFolder } from "./folder.js";
import { lead } from "./leader.js";
import { type ApiRequest, type Bytes, type Chunk, hold, type InLobby, namesOf, outlive, type Start, type ToClient, type ToWorker } from "./protocol.js";

/** A request that has no whole reply yet. */
interface Call {
  request: ApiRequest;
  /** The worker that it was sent to. */
  run?: string;
  /** An earlier try may have had its effect. So it waits through failed takeovers, or the app would take it for undone. */
  repeated: boolean;
  take(chunk: Chunk): void;
  fail(reason: unknown): void;
}

export class Connection {
  readonly #names: ReturnType<typeof namesOf>;
  readonly #channel: BroadcastChannel;
  readonly #lobby: BroadcastChannel;
  readonly #resign: () => void;
  readonly #calls = new Map<number, Call>();
  readonly #ended = new AbortController();
  #lastId = 0;
  /** The worker that is running, if any. */
  #run: string | undefined;
  /** The ID of the folder that the first worker had. */
  #storage: string | undefined;

  static async open(start: Omit<Start, "client" | "found">): Promise<Connection> {
    const client = crypto.randomUUID();
    const names = namesOf(start.folder);
    const releases = await Promise.all([hold(names.open, "shared"), hold(names.client(client))]);
    const found = await makeFolder(start.folder).catch((error: unknown) => {
      for (const release of releases) release();
      return failInStorage(error);
    });
    return new Connection({ ...start, client, found }, releases);
  }

  private constructor(start: Start, releases: (() => void)[]) {
    this.#names = namesOf(start.folder);
    this.#channel = new BroadcastChannel(this.#names.client(start.client));
    this.#channel.onmessage = ({ data }: MessageEvent<ToClient>) => this.#receive(data);
    this.#lobby = new BroadcastChannel(this.#names.lobby);
    const greet = () => this.#lobby.postMessage({ type: "hello", client: start.client, key: start.key } satisfies InLobby);
    this.#lobby.onmessage = ({ data }: MessageEvent<InLobby>) => data.type === "started" && greet();
    greet();
    this.#resign = lead(start, (error) => {
      if (!this.#storage || error.code === "storage_lost") this.close(error);
      else this.#failCalls(error, (call) => !call.run && !call.repeated); // a later call may find a worker that has started
    });
    for (const release of releases) this.ended.addEventListener("abort", release);
  }

  /** It is aborted once no call can succeed any more. */
  get ended(): AbortSignal {
    return this.#ended.signal;
  }

  close(reason = new SkeinError("closed", "the node is closed")): void {
    this.#failCalls(reason, () => true);
    this.#ended.abort(reason);
    this.#channel.close();
    this.#lobby.close();
    this.#resign();
  }

  #receive(message: ToClient): void {
    switch (message.type) {
      case "welcome":
        return this.#welcome(message.run, message.storage);
      case "refused":
        return this.close(new SkeinError(message.code, message.message));
      case "chunk":
        return this.#calls.get(message.id)?.take(message.chunk);
      case "failed":
        return this.#calls.get(message.id)?.fail(new SkeinError(message.code, message.message));
    }
  }

  #welcome(run: string, storage: string): void {
    this.#storage ??= storage;
    if (storage !== this.#storage) return this.close(new SkeinError("storage_lost", STORAGE_LOST));
    if (run === this.#run) return;
    this.#run = run;
    void outlive(this.#names.run(run)).then(() => {
      if (this.#run === run) this.#run = undefined;
      this.#failCalls(new SkeinError("interrupted", "the tab that ran the node has gone, and the call may have had its effect"), (call) => call.run === run);
    });
    for (const [id, call] of this.#calls) this.#submit(id, call);
  }

  #submit(id: number, call: Call): void {
    if (call.run || !this.#run) return;
    call.run = this.#run;
    this.#channel.postMessage({ type: "request", run: call.run, id, request: call.request } satisfies ToWorker);
  }

  #failCalls(error: SkeinError, which: (call: Call) => boolean): void {
    for (const call of [...this.#calls.values()].filter(which)) call.fail(error);
  }

  /** Makes a request. It waits while no worker runs, and fails with "interrupted" if the one that has the request goes. */
  request(request: ApiRequest, signal?: AbortSignal, repeated = false): Promise<Response> {
    return new Promise((resolve, reject) => {
      this.ended.throwIfAborted();
      signal?.throwIfAborted();
      const id = ++this.#lastId;
      const tell = (type: "more" | "cancel") => call.run && this.#channel.postMessage({ type, run: call.run, id } satisfies ToWorker);
      const abort = () => call.fail(signal?.reason);
      const finish = () => {
        signal?.removeEventListener("abort", abort);
        return this.#calls.delete(id);
      };
      let body!: ReadableStreamDefaultController<Bytes>;
      let [begun, waiting] = [false, false];
      const pull = () => {
        if (waiting) tell("more");
        waiting = false;
      };
      const stream = new ReadableStream<Bytes>({ start: (controller) => { body = controller; }, pull, cancel: () => void (finish() && tell("cancel")) });
      const call: Call = {
        request,
        repeated,
        take({ status, headers, data, last }) {
          if (!begun) resolve(new Response(status === 204 || status === 304 ? null : stream, { status, headers }));
          [begun, waiting] = [true, !last];
          body.enqueue(data); // the stream calls pull once it has room
          if (last && finish()) body.close();
        },
        fail(reason) {
          if (finish()) tell("cancel");
          reject(reason);
          body.error(reason);
        },
      };
      signal?.addEventListener("abort", abort);
      this.#calls.set(id, call);
      this.#submit(id, call);
    });
  }
}
