// The chat page's access.js, for a page that is served as static files and runs its own node. It is not part of the package.

import { open, SkeinError, type SkeinNode } from "./index.js";
import { createKept, keepNoted } from "./keeping.js";

/** The site's /config.json. */
interface Config {
  tunnel?: string;
  introducers?: string[];
  /** A fleet's pass. The fleet keeps each channel that is made on the page. */
  fleet?: string;
  files?: { signer: string; allow: string[]; token?: string };
}

let session: Promise<{ node: SkeinNode; config: Config }> | undefined;

async function begin() {
  const response = await fetch("/config.json");
  if (!response.ok) throw new SkeinError("start_failed", "this site has no config.json");
  const config = (await response.json()) as Config;
  const node = await open({ ...config, files: config.files && { ...config.files, token: () => config.files?.token ?? "" } });
  node.closed.addEventListener("abort", () => location.reload()); // the browser has deleted the folder
  if (config.fleet) void keepNoted(node, config.fleet);
  return { node, config };
}

function current() {
  return (session ??= begin().catch((error: unknown) => {
    session = undefined; // the page asks again
    throw error;
  }));
}

/** Waits for the node. A page has one node for as long as it lives, so its requests need no pass. */
export async function pass(): Promise<string> {
  return (await current()).node.key;
}

export async function reach(path: string, _pass: string, init: RequestInit): Promise<Response> {
  const { node, config } = await current();
  return config.fleet && init.method === "POST" && path === "/v1/channels" ? createKept(node, config.fleet, init) : node.fetch(path, init);
}
