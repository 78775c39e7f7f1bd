// The chat page's access.js, for a page that is served as static files and runs its own node. It is not part of the package.

import { open, SkeinError, type SkeinNode } from "./index.js";

/** The site's /config.json. */
interface Config {
  tunnel?: string;
  introducers?: string[];
  /** A fleet's pass. The fleet keeps each channel that is made on the page. */
  fleet?: string;
  files?: { signer: string; allow: string[]; token?: string };
}

/** How long the page waits for the keepers to take a new channel. */
const ATTACH_SECONDS = 8;

let session: Promise<{ node: SkeinNode; config: Config }> | undefined;

async function begin() {
  const response = await fetch("/config.json");
  if (!response.ok) throw new SkeinError("start_failed", "this site has no config.json");
  const config = (await response.json()) as Config;
  const node = await open({ ...config, files: config.files && { ...config.files, token: () => config.files?.token ?? "" } });
  node.closed.addEventListener("abort", () => location.reload()); // the browser has deleted the folder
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
  const response = await node.fetch(path, init);
  if (!config.fleet || init.method !== "POST" || path !== "/v1/channels" || !response.ok) return response;
  const { id } = (await response.clone().json()) as { id: string };
  const attached = await node.fetch(`${path}/${id}/fleet?wait=${ATTACH_SECONDS}`, { method: "PUT", body: JSON.stringify({ fleet: config.fleet }), signal: init.signal });
  return attached.ok ? response : attached;
}
