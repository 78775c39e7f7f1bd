// The node's HTTP API, and the payload that this page shares with "skein chat".

// The token comes in the link's fragment, which no server sees, and leaves the address bar at once.
const linked = new URLSearchParams(location.hash.slice(1)).get("token");
if (linked) {
  localStorage.token = linked;
  history.replaceState(null, "", "/");
}
addEventListener("hashchange", () => location.reload());

async function request(method, path, { headers, ...options } = {}) {
  const response = await fetch(`/v1${path}`, {
    ...options, method, headers: { ...headers, Authorization: `Bearer ${localStorage.token}` },
  });
  if (!response.ok) throw failure(await response.json());
  return response;
}

const failure = (problem) => Object.assign(new Error(problem.error), problem);

/** Makes a request and returns its JSON, if any. An error from the node has a `code`. */
export async function call(method, path, options) {
  const response = await request(method, path, options);
  return response.status === 204 ? null : response.json();
}

/** Yields the server-sent events at path as [name, data]. EventSource cannot send the token. */
export async function* events(path, signal) {
  const reader = (await request("GET", path, { signal })).body.pipeThrough(new TextDecoderStream()).getReader();
  for (let rest = ""; ; ) {
    const { done, value } = await reader.read();
    if (done) throw new Error("the stream ended");
    const blocks = (rest + value).split("\n\n");
    rest = blocks.pop();
    for (const block of blocks) {
      signal.throwIfAborted();
      const name = block.match(/^event: (.*)/)?.[1] ?? "message";
      const data = block.split("\ndata: ")[1];
      if (name === "error") throw failure(JSON.parse(data));
      if (data) yield [name, JSON.parse(data)];
    }
  }
}

/** Reads a base64 payload as {name, text, reply_to}. Anything else is plain text. */
export function decode(payload) {
  const text = new TextDecoder().decode(Uint8Array.from(atob(payload), (c) => c.charCodeAt(0)));
  const string = (value) => (typeof value === "string" ? value : "");
  try {
    const post = JSON.parse(text);
    if (typeof post.text === "string") {
      return { name: string(post.name).slice(0, 32), text: post.text, reply_to: string(post.reply_to) };
    }
  } catch {
    // not JSON
  }
  return { name: "", text };
}
