// The node's events. One tab holds the stream and passes them on to the others, so that any number of tabs cost one
// connection. They only make the page prompt: each tab also asks for itself, and trusts only what it asked for.

import { events } from "./api.js";
import { sleep } from "./dom.js";

const RETRY_MS = 1000;

/** Calls hear with the name and data of each event. */
export function listen(hear) {
  const tabs = new BroadcastChannel("events");
  tabs.onmessage = ({ data }) => hear(...data);
  navigator.locks.request("events", async () => {
    for (; ; await sleep(RETRY_MS)) {
      const stream = new AbortController();
      try {
        for await (const event of events("/events", stream.signal)) {
          tabs.postMessage(event);
          hear(...event);
        }
      } catch {
        stream.abort(); // the next refresh says what is wrong
      }
    }
  });
}
