// An app that the tests drive through its globals.

import { type Channel, destroy, open, type OpenOptions, SkeinError, type SkeinNode } from "@kestrel/skein";

const app = {
  node: undefined as unknown as SkeinNode,
  channel: undefined as unknown as Channel,
  /** What the reader has had, and when it had the first, in ms since the page began to load. */
  heard: [] as { position: string; text: string }[],
  firstAt: 0,
  /** How many of the writer's texts are saved, and at which it stops. */
  saved: 0,
  stopAt: Infinity,
  failures: [] as string[],

  async start(options: OpenOptions, invite?: string) {
    app.node = await open(options);
    app.channel = invite ? await app.node.join(invite) : (await app.node.channels())[0];
    return app.node.key;
  },

  read(after?: string) {
    background(async () => {
      for await (const entry of app.channel.messages({ after })) {
        app.firstAt ||= performance.now();
        app.heard.push({ position: entry.position, text: entry.kind === "message" ? entry.text : entry.kind });
      }
    });
  },

  /** Sends "name 0", "name 1" and so on, each under a key of its own. */
  write(name: string, from: number) {
    background(async () => {
      for (app.saved = from; app.saved < app.stopAt; app.saved++) {
        await app.channel.send(`${name} ${app.saved}`, { key: `${name.slice(0, 20)} ${app.saved}` });
        await new Promise((resolve) => setTimeout(resolve, 10));
      }
    });
  },
};

const describe = (error: unknown) => (error instanceof SkeinError ? `${error.code}: ${error.message}` : String(error));
const background = (work: () => Promise<void>) => void work().catch((error) => app.failures.push(describe(error)));
const outcome = (call: Promise<unknown>) => call.then(() => "ok", describe);

Object.assign(window, { app, outcome, skein: { open, destroy } });
