// Attachments. A post whose whole text is a file's reference is shown as that file, and fetched only when the user asks.

import { request } from "./api.js";
import { $, button, clip, element, legible } from "./dom.js";
import { explain, notify } from "./errors.js";
import { Turns } from "./turns.js";

const REFERENCE = /^skein-file1:([\w-]{96})$/;
const MAX_BYTES = 50e6; // the page holds a file in memory while it shows it
const MAX_WIDTH = 1600;
const NAME_WIDTH = 200;

const [uploading, downloading] = [new Turns(1), new Turns(2)]; // one upload at a time also keeps the files in order

/** Returns the size that a reference states in its last 8 bytes, or undefined if text is not a reference. */
function sizeOf(text) {
  const encoded = text.match(REFERENCE)?.[1];
  if (!encoded) return undefined;
  const bytes = Uint8Array.from(atob(encoded.replaceAll("-", "+").replaceAll("_", "/")), (c) => c.charCodeAt(0));
  return Number(new DataView(bytes.buffer).getBigUint64(bytes.length - 8));
}

const inUnits = (bytes) => (bytes < 1e6 ? `${Math.ceil(bytes / 1e3)} kB` : `${(bytes / 1e6).toFixed(1)} MB`);

/** Returns a post's text, with a description in place of a reference. */
export const summaryOf = (text) => (sizeOf(text) === undefined ? text : `Attachment (${inUnits(sizeOf(text))})`);

/** Returns the name that an author has given a file, without the characters that could disguise its ending. */
const nameOf = (file = "") => clip(legible(file.replace(/[\p{Cc}\p{Bidi_Control}]/gu, "")), NAME_WIDTH, "");

/** Says why a transfer failed. For a message, these codes mean other things. */
const reasonOf = (error) => ({
  not_found: "The file is no longer stored.",
  file_store_unavailable: "The file store does not answer.",
  file_refused: "The file store has refused the request.",
  file_damaged: "The stored file is damaged.",
  over_page_limit: `The page takes files of up to ${inUnits(MAX_BYTES)}.`,
  no_file_store: "This node is not set up for attachments.",
})[error.code] ?? (typeof error.code === "string" ? explain(error) : "The transfer was cut short.");

/** Draws a picture's pixels on a canvas, so that nothing in the file can run. Any other file is offered for saving. */
async function present(blob, name) {
  const bitmap = await createImageBitmap(blob).catch(() => undefined);
  if (!bitmap) return Object.assign(element("a", "", "Save the file"), { href: URL.createObjectURL(blob), download: name || "attachment" });
  const scale = Math.min(1, MAX_WIDTH / Math.max(bitmap.width, bitmap.height));
  const [width, height] = [Math.ceil(bitmap.width * scale), Math.ceil(bitmap.height * scale)];
  const canvas = Object.assign(element("canvas", "picture"), { width, height, role: "img", ariaLabel: "An attached picture" });
  canvas.getContext("2d").drawImage(bitmap, 0, 0, width, height);
  bitmap.close();
  return canvas;
}

/** Returns what to show for a post: its text, or a button that fetches its attachment. */
export function contentOf({ text, file }) {
  if (sizeOf(text) === undefined) return text;
  const name = nameOf(file);
  const label = name ? `${summaryOf(text)}: ${name}` : summaryOf(text);
  if (sizeOf(text) > MAX_BYTES) return `${label}, which is too large for this page.`;
  let fetching;
  const show = button("attachment", async () => {
    show.textContent = fetching ? label : "Fetching… Cancel";
    fetching?.abort();
    fetching = fetching ? undefined : new AbortController();
    if (!fetching) return;
    const { signal } = fetching;
    try {
      const blob = await downloading.take(async () => (await request("GET", `/files/${text}`, { signal })).blob());
      show.replaceWith(await present(blob, name));
    } catch (error) {
      if (!signal.aborted) [fetching, show.textContent] = [undefined, `${reasonOf(error)} Try again`];
    }
  }, label);
  return show;
}

/** @type {Set<{file: File, post: (ref: string) => void, abort: AbortController, trouble?: string}>} those that wait, run or have failed */
const uploads = new Set();

function showUploads() {
  $("uploads").replaceChildren(...[...uploads].map((upload) => {
    const name = element("bdi", "", upload.file.name);
    const forget = () => {
      upload.abort.abort();
      uploads.delete(upload);
      showUploads();
    };
    if (!upload.trouble) return element("p", "", "Uploading ", name, "… ", button("discard", forget, "Cancel"));
    return element("p", "failed", name, ` was not sent. ${upload.trouble} `,
      button("retry", () => { forget(); attach(upload.file, upload.post); }, "Try again"), button("discard", forget, "Discard"));
  }));
}

async function store(upload) {
  const { signal } = upload.abort;
  try {
    if (upload.file.size > MAX_BYTES) throw Object.assign(new Error(), { code: "over_page_limit" });
    const { ref } = await uploading.take(async () => (await request("POST", "/files", { body: upload.file, signal })).json());
    signal.throwIfAborted();
    upload.post(ref);
    uploads.delete(upload);
  } catch (error) {
    if (signal.aborted) return;
    upload.trouble = reasonOf(error);
    notify(`Not sent. ${upload.trouble}`);
  }
  showUploads();
}

/** Stores a file and passes its reference to post. The user can go on writing meanwhile. A failure stays on the page until the user decides on it. */
export function attach(file, post) {
  const upload = { file, post, abort: new AbortController() };
  uploads.add(upload);
  showUploads();
  store(upload);
}

addEventListener("beforeunload", (event) => [...uploads].some(({ trouble }) => !trouble) && event.preventDefault());
