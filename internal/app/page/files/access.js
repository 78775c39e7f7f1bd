// How the page gets in; pass.go has the scheme. Any program may take a stopped node's port, and be handed this
// origin's storage at a reload. So the page keeps no token, only a key that no script can read out.

const TIMEOUT_MS = 3000;
const bytes = (text) => new TextEncoder().encode(text);
const refusal = (code) => Object.assign(new Error(code), { code });
const bounded = (signal) => AbortSignal.any([signal, AbortSignal.timeout(TIMEOUT_MS)]);
const settled = (request) => new Promise((resolve, reject) => {
  request.onsuccess = () => resolve(request.result);
  request.onerror = () => reject(request.error);
});

// A link's secret comes in its fragment, which no server sees, and leaves the address bar at once.
// An earlier version of the page stored the token itself.
const linked = new URLSearchParams(location.hash.slice(1)).get("token") ?? localStorage.getItem("token");
localStorage.removeItem("token");
history.replaceState(null, "", "/");
addEventListener("hashchange", () => location.reload());

const opening = indexedDB.open("skein");
opening.onupgradeneeded = () => opening.result.createObjectStore("keys");
const database = settled(opening);
const keys = async (mode) => (await database).transaction("keys", mode).objectStore("keys");

/** Trades the link's secret for the key. It is tried once, while the listener is the one that served the page, so it has no time limit. */
async function redeem() {
  const response = await fetch("/page/key", { headers: { Authorization: `Bearer ${linked}` } });
  if (!response.ok) return;
  const key = await crypto.subtle.importKey("raw", await response.arrayBuffer(), { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  await settled((await keys("readwrite")).put(key, "node"));
}
const redeemed = linked && redeem().catch(console.error);

async function sign(key, text) {
  const mac = new Uint8Array(await crypto.subtle.sign("HMAC", key, bytes(text)));
  return Array.from(mac, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** Has the listener prove that it is the node, and returns the pass of its run. Every request starts here. */
export async function pass(signal = new AbortController().signal) {
  await redeemed;
  const key = await settled((await keys("readonly")).get("node"));
  if (!key) throw refusal("unauthorized");
  const nonce = crypto.randomUUID();
  const response = await fetch(`/page/hello?nonce=${nonce}`, { signal: bounded(signal) });
  if (response.status === 429 || response.status >= 500) throw new Error("an overloaded node, or a proxy without one");
  const hello = await response.json().catch(() => null);
  if (hello?.proof !== (await sign(key, `proof ${hello?.run} ${nonce}`))) throw refusal("not_the_node");
  return sign(key, `pass ${hello.run}`);
}

/** Makes a request of the node with a pass. A page that runs its own node replaces this file with web/src/page.ts. */
export const reach = (path, shown, init) => fetch(path, { ...init, headers: { ...init.headers, Authorization: `Bearer ${shown}` } });
