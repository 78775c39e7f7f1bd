// @ts-check
// The newest messages of a channel whose log is far behind, read from its keepers. The log goes on catching up above them.

import { call, postOf } from "./api.js";
import { summaryOf } from "./attachments.js";
import { $, element, isolated, say, sleep } from "./dom.js";
import { explain, report } from "./errors.js";
import { logRow, quoteOf } from "./rows.js";

/** @typedef {{id: string, post: string, author: string, position: string, under?: string, void?: boolean, erased?: boolean}} Message */
/** @typedef {{id: string, owner?: string, fleet?: object, catching_up: boolean, behind: number}} Channel */
/** @typedef {{message: Message, row: HTMLElement, question?: Message}} Entry */
/** @typedef {{self: string, names: import("./names.js").Names, showEnd(): void}} Room */

const FAR_BEHIND = 500; // messages; a shorter backlog has come before a preview would help
const PAGE = 50;
const MAX_SHOWN = 500; // past this the window drops its oldest rows
const FOLLOW_SECONDS = 2; // how long a request waits for news
const PAGE_SECONDS = 60; // a page shares a slow line with the catch-up
const JUDGE_MS = 1000; // between two looks at the verdicts
const RETRY_MS = 1000;
const SKIP_SECONDS = 30;
const WAITING = "Waiting for the keepers…";
const NEAR_PX = 40; // a reader this near the end follows it

/** @type {(id: string) => HTMLElement} */
const part = (id) => /** @type {HTMLElement} */ ($(id));

/** @type {(channel: Channel) => boolean} */
export const farBehind = (channel) => Boolean(channel.fleet) && channel.catching_up && channel.behind > FAR_BEHIND;

class Preview {
  #abort = new AbortController();
  /** @type {Channel} */
  #channel;
  /** @type {Room} */
  #room;
  /** @type {Entry[]} */
  #rows = [];
  #work = Promise.resolve(); // the window changes one task at a time

  /**
   * @param {Channel} channel
   * @param {Room} room
   */
  constructor(channel, room) {
    [this.#channel, this.#room] = [channel, room];
    say("preview-note", WAITING);
    this.id = channel.id;
    part("preview-earlier").hidden = true;
    this.#follow();
    this.#judge();
  }

  /** The rows go too, since no later redaction would reach them. */
  close() {
    this.#abort.abort();
    part("preview-log").replaceChildren();
  }

  /** @param {string} id */
  shows(id) { return this.#rows.some(({ message }) => message.id === id); }

  /** @param {string} path */
  #get(path) { return call("GET", `/channels/${this.id}${path}`, { signal: this.#abort.signal, timeout: 1000 * (PAGE_SECONDS + 1) }); }

  /** @type {(query: string) => Promise<Message[]>} */
  #page = async (query) => (await this.#get(`/preview?limit=${PAGE}&${query}`)).messages;

  /** @param {() => Promise<void>} task */
  #run(task) {
    const done = this.#work.then(task);
    this.#work = done.catch(() => {});
    return done;
  }

  /** After any failure it begins again with the newest page, since its positions may be those of a keeper that is gone. */
  async #follow() {
    while (!this.#abort.signal.aborted) {
      try {
        let page = await this.#page(`before=end&wait=${PAGE_SECONDS}`);
        await this.#run(() => this.#add(page, "replace"));
        for (let after = ""; ; await this.#run(() => this.#add(page, "append"))) {
          after = page.at(-1)?.position ?? after;
          page = await this.#page(`after=${encodeURIComponent(after)}&follow=true&wait=${FOLLOW_SECONDS}`);
        }
      } catch (error) {
        console.debug(error);
        if (!this.#abort.signal.aborted) say("preview-note", `${explain(error)} The page keeps trying.`);
        await sleep(RETRY_MS);
      }
    }
  }

  /** Looks for what moderators have done to the window. That needs no keeper, so it does not wait for a page. */
  async #judge() {
    while (this.#channel.owner && !this.#abort.signal.aborted) {
      await sleep(JUDGE_MS);
      await this.#rejudge().catch(console.debug);
    }
  }

  /** Takes the text from each message that is now void or erased, and from the quotes of it. */
  async #rejudge() {
    const shown = [...new Set(this.#rows.flatMap(({ message, question }) => (question ? [message, question] : [message])))];
    if (shown.length === 0) return;
    const body = JSON.stringify({ messages: shown.map(({ post, author, under }) => ({ post, author, under })) });
    const { verdicts } = await call("POST", `/channels/${this.id}/verdicts`, { body, signal: this.#abort.signal });
    for (const [i, message] of shown.entries()) {
      // A message that does not decrypt is void whatever its verdict.
      if ((!verdicts[i].void || message.void) && (!verdicts[i].erased || message.erased)) continue;
      Object.assign(message, { void: verdicts[i].void, erased: verdicts[i].erased, payload: "" });
      for (const entry of this.#rows) {
        if (entry.message === message) entry.row.replaceWith(entry.row = this.#draw(message, entry.question));
        else if (entry.question === message) this.#quote(entry.row, message);
      }
    }
  }

  showEarlier() {
    this.#run(async () => this.#add(await this.#page(`before=${encodeURIComponent(this.#rows[0].message.position)}&wait=${PAGE_SECONDS}`), "prepend")).catch(report);
  }

  /**
   * Draws a page once it has the question of each reply, so that no reply is ever shown alone.
   * @param {Message[]} page
   * @param {"replace" | "append" | "prepend"} how
   */
  async #add(page, how) {
    for (const message of page) this.#room.names.learn(message, postOf(message).name);
    const known = [...page, ...this.#rows.map(({ message }) => message)];
    const added = await Promise.all(page.map(async (message) => {
      const drawn = this.#rows.find((entry) => entry.message.id === message.id && !entry.message.void); // its picture may be open
      if (drawn && how === "replace") return drawn;
      const question = await this.#question(message, known);
      return { message, question, row: this.#draw(message, question) };
    }));
    this.#abort.signal.throwIfAborted();
    say("preview-note", "");
    const box = part("preview-scroller");
    const fromEnd = box.scrollHeight - box.scrollTop;
    const follows = how === "replace" || fromEnd - box.clientHeight < NEAR_PX;
    part("preview-log")[how === "replace" ? "replaceChildren" : how](...added.map(({ row }) => row));
    this.#rows = { replace: added, append: [...this.#rows, ...added], prepend: [...added, ...this.#rows] }[how];
    if (how !== "append") part("preview-earlier").hidden = page.length < PAGE;
    if (how === "append" && this.#rows.length > MAX_SHOWN && (follows || this.#rows.length > 2 * MAX_SHOWN)) {
      for (const { row } of this.#rows.splice(0, this.#rows.length - MAX_SHOWN)) row.remove();
      part("preview-earlier").hidden = false;
    }
    if (how === "prepend") box.scrollTop = box.scrollHeight - fromEnd;
    else if (follows) box.scrollTop = box.scrollHeight;
  }

  /**
   * Returns the message that one answers, unless the keepers have none such.
   * @param {Message} message
   * @param {Message[]} known
   * @returns {Promise<Message | undefined>}
   */
  async #question(message, known) {
    const id = postOf(message).reply_to;
    if (!/^[\w-]+$/.test(id)) return undefined; // anyone may write anything as the ID that they answer, even a path
    return known.find((other) => other.id === id) ?? this.#get(`/preview/${id}`).catch((error) => {
      if (error.code !== "not_found" && error.code !== "bad_request") throw error;
    });
  }

  /**
   * @param {Message} message
   * @param {Message | undefined} question
   * @returns {HTMLElement}
   */
  #draw(message, question) {
    const goTo = () => {
      const target = this.#rows.find((entry) => entry.message.id === question?.id);
      if (target) return target.row.scrollIntoView();
      row.querySelector(".quote")?.classList.toggle("whole"); // it is older than the window
      this.#quote(row, question);
    };
    const row = logRow(message, this.#room.names.postOf(message), message.author === this.#room.self, goTo);
    this.#quote(row, question);
    return row;
  }

  /**
   * @param {HTMLElement} row
   * @param {Message | undefined} question
   */
  #quote(row, question) {
    const [quote, post] = [row.querySelector(".quote"), question && this.#room.names.postOf(question)];
    if (!post) return quote?.replaceChildren("a message that the keepers do not have");
    quote?.replaceChildren(element("bdi", "who", post.name || "anonymous"), " ", isolated(quote.matches(".whole") ? summaryOf(post.text) : quoteOf(post)));
  }
}

/** @type {Preview | undefined} */
let open;
let askedFor = ""; // the channel whose preview the user has opened by hand
let readingLog = false; // true if the user has turned to the log since the preview opened, and not back

/** @type {(id: string) => boolean} reports whether the preview shows a message */
export const previewed = (id) => open?.shows(id) ?? false;

/**
 * Opens or closes the preview, as the open channel's status requires.
 * @param {Channel | undefined} channel
 * @param {Room} room that channel's
 */
export function showPreview(channel, room) {
  if (askedFor !== channel?.id) askedFor = "";
  // Once it is open it stays until the log has caught up, or it would close a few hundred messages early.
  const behind = channel?.fleet !== undefined && (farBehind(channel) || (open?.id === channel.id && !askedFor && channel.catching_up));
  const wanted = behind || askedFor ? channel : undefined;
  const caughtUp = !wanted && open?.id === channel?.id && !part("skip-ahead").hidden;
  part("preview").hidden = !wanted;
  part("skip-ahead").hidden = !behind;
  part("close-preview").hidden = behind;
  if (open?.id === wanted?.id) return;
  const followOn = caughtUp && !readingLog; // the log now has what the user was reading
  open?.close();
  [open, readingLog] = [wanted && new Preview(wanted, room), false];
  if (followOn) room.showEnd();
}

/**
 * @param {() => Channel} current returns the open channel
 * @param {() => void} changed follows when the user has opened or closed the preview
 * @param {(channel: Channel) => void} skipped follows when they have skipped ahead
 */
export function startPreview(current, changed, skipped) {
  part("preview-earlier").onclick = () => open?.showEarlier();
  for (const [id, opens] of /** @type {const} */ ([["open-preview", true], ["close-preview", false]])) {
    part(id).onclick = () => {
      askedFor = opens ? current().id : "";
      changed();
    };
  }
  for (const id of ["scroller", "preview"]) {
    for (const type of ["pointerdown", "wheel", "keydown"]) part(id).addEventListener(type, () => { readingLog = id === "scroller"; }, { passive: true });
  }
  part("skip-ahead").onclick = () => {
    const channel = current();
    call("POST", `/channels/${channel.id}/skip?wait=${SKIP_SECONDS}`, { timeout: 1000 * (SKIP_SECONDS + 1) }).then(() => skipped(channel), report);
  };
}
