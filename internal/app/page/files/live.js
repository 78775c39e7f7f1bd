// The node's events. One tab holds the stream and passes them on to the others, so that any number of tabs cost one
// connection. They only make the page prompt: each tab also asks for itself, and trusts only what it asked for.

import { events } from "./api.js";
import { sleep } from "./dom.js";

const RETRY_MS = 1000;

/** Calls hear with the name and data of each event. */
export function listen(hear) {
  const tabs = new BroadcastChannel("events");
  tabs.onmessage = ({ data }) => hear(...data);

  async function relay(signal) {
    for await (const event of events("/events", signal)) {
      tabs.postMessage(event);
      hear(...event);
    }
  }

  let turn;
  function start() {
    turn?.abort();
    const { signal } = (turn = new AbortController());
    navigator.locks.request("events", { signal }, () => new Promise(async (release) => {
      signal.onabort = release;
      for (; !signal.aborted; await sleep(RETRY_MS)) await relay(signal).catch(console.debug); // a refresh says what is wrong
    })).catch(console.debug);
  }
  start();
  // A page that the browser freezes, as it does to keep it for the Back button, would keep its turn and pass nothing on.
  addEventListener("pagehide", () => turn.abort());
  addEventListener("pageshow", ({ persisted }) => persisted && start());
  document.addEventListener("freeze", () => turn.abort());
  document.addEventListener("resume", start);
}
