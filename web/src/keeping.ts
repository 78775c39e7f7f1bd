// Has the site's fleet keep each channel that is made on the static chat page, also through outages and reloads. It is not part of the package.

import type { SkeinNode } from "./index.js";

/** How long one try waits for the keepers. */
const ATTACH_SECONDS = 8;
const RETRY_MS = 2000;
/** The pause after the keepers have refused, as when the pass's quota is used up. */
const REFUSED_MS = 60_000;
/** After this, a request that has made no channel is taken to have ended with its tab. */
const CREATE_MS = 30_000;

/** A channel that has yet to get its fleet. It is noted before it is made, and is then the one of its name that the node did not have. */
type Unkept = { id: string } | { name: string; others: string[]; at: number };

// Unlike localStorage, a cache has written an entry when the call returns, so a killed browser loses none.
const notes = () => caches.open("skein-unkept");
const note = async (key: RequestInfo, unkept: Unkept) => (await notes()).put(key, Response.json(unkept));

async function attach(node: SkeinNode, fleet: string, key: RequestInfo, id: string): Promise<Response> {
  await note(key, { id });
  const response = await node.fetch(`/v1/channels/${id}/fleet?wait=${ATTACH_SECONDS}`, { method: "PUT", body: JSON.stringify({ fleet }) });
  if (response.ok || response.status === 404) await (await notes()).delete(key);
  return response;
}

/** Makes the request that creates a channel, and tries once to attach the fleet. The request's signal ends neither. */
export async function createKept(node: SkeinNode, fleet: string, init: RequestInit): Promise<Response> {
  const [key, { name }] = [`/unkept/${crypto.randomUUID()}`, JSON.parse(String(init.body)) as { name: string }];
  await note(key, { name, others: (await node.channels()).map(({ id }) => id), at: Date.now() });
  const created = await node.fetch("/v1/channels", { ...init, signal: null });
  if (!created.ok) return created;
  const attached = await attach(node, fleet, key, ((await created.clone().json()) as { id: string }).id);
  if (attached.ok) return created;
  const { code, error } = (await attached.json()) as { code: string; error: string };
  const reason = code === "no_keepers" ? "they do not answer" : error;
  return Response.json({ code: "no_keepers", error: `the channel is made, and the page goes on asking the keepers to hold it, but ${reason}` }, attached);
}

/** Tries each noted channel once, and reports whether the keepers have refused any. */
async function attachNoted(node: SkeinNode, fleet: string): Promise<boolean> {
  const cache = await notes();
  let refused = false;
  for (const key of await cache.keys()) {
    const unkept = (await (await cache.match(key))?.json()) as Unkept | undefined;
    if (!unkept) continue; // another tab was quicker
    const made = "id" in unkept ? unkept : (await node.channels()).find(({ id, name }) => name === unkept.name && !unkept.others.includes(id));
    if (made) {
      const response = await attach(node, fleet, key, made.id);
      refused ||= !response.ok && !["no_keepers", "not_found"].includes(((await response.json()) as { code: string }).code);
    } else if ("at" in unkept && Date.now() - unkept.at > CREATE_MS) await cache.delete(key);
  }
  return refused;
}

/** Goes on trying for as long as the node is open. */
export async function keepNoted(node: SkeinNode, fleet: string): Promise<void> {
  while (!node.closed.aborted) {
    const refused = await attachNoted(node, fleet).catch(console.debug);
    await new Promise((resolve) => setTimeout(resolve, refused ? REFUSED_MS : RETRY_MS));
  }
}
