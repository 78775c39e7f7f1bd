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

/** A node, and the pass that stands for it. */
interface Session {
  node: SkeinNode;
  config: Config;
  pass: string;
}

let session: Promise<Session> | undefined;

async function begin(): Promise<Session> {
  const response = await fetch("/config.json");
  if (!response.ok) throw new SkeinError("start_failed", "this site has no config.json");
  const config = (await response.json()) as Config;
  const node = await open({ ...config, files: config.files && { ...config.files, token: () => config.files?.token ?? "" } });
  node.closed.addEventListener("abort", () => { session = undefined; }); // after an eviction the page starts anew
  return { node, config, pass: crypto.randomUUID() };
}

function current(): Promise<Session> {
  return (session ??= begin().catch((error: unknown) => {
    session = undefined;
    throw error;
  }));
}

export async function pass(): Promise<string> {
  return (await current()).pass;
}

/** Makes a request of the node that a pass stands for. */
export async function reach(path: string, shown: string, init: RequestInit): Promise<Response> {
  const { node, config, pass } = await current();
  if (shown !== pass) throw new SkeinError("storage_lost", "the browser has deleted this site's storage");
  const response = await node.fetch(path, init);
  if (!config.fleet || init.method !== "POST" || path !== "/v1/channels" || !response.ok) return response;
  const { id } = (await response.clone().json()) as { id: string };
  const attached = await node.fetch(`${path}/${id}/fleet?wait=${ATTACH_SECONDS}`, { method: "PUT", body: JSON.stringify({ fleet: config.fleet }), signal: init.signal });
  return attached.ok ? response : attached;
}
