// @ts-check
// The newest messages of a channel whose log is far behind, read from its keepers. The log goes on catching up above them.

import { call, postOf } from "./api.js";
import { $, element, isolated, sleep } from "./dom.js";
import { report } from "./errors.js";
import { logRow, quoteOf } from "./rows.js";

/** @typedef {{id: string, post: string, author: string, position: string, under?: string, void?: boolean, erased?: boolean}} Message */
/** @typedef {{id: string, owner?: string, fleet?: object, catching_up: boolean, behind: number}} Channel */

const FAR_BEHIND = 500; // messages; a shorter backlog has come before a preview would help
const PAGE = 50;
const MAX_SHOWN = 500; // past this the window drops its oldest rows
const FOLLOW_SECONDS = 2; // how long a request waits for news
const PAGE_SECONDS = 60; // a page shares a slow line with the catch-up
const JUDGE_MS = 1000; // between two looks at the verdicts
const RETRY_MS = 1000;
const SKIP_SECONDS = 30;
const NEAR_PX = 40; // a reader this near the end follows it

/** @type {(id: string) => HTMLElement} */
const part = (id) => /** @type {HTMLElement} */ ($(id));

/** @type {(channel: Channel) => boolean} */
export const farBehind = (channel) => Boolean(channel.fleet) && channel.catching_up && channel.behind > FAR_BEHIND;

class Preview {
  #abort = new AbortController();
  #round = new AbortController(); // ends the requests for the present window
  /** @type {Channel} */
  #channel;
  /** @type {string} */
  #self;
  /** @type {{message: Message, row: HTMLElement, question?: Message}[]} */
  #rows = [];
  #work = Promise.resolve(); // the window changes one task at a time

  /**
   * @param {Channel} channel
   * @param {string} self the node's key
   */
  constructor(channel, self) {
    [this.#channel, this.#self] = [channel, self];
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

  /** @param {string} path */
  #get(path) { return call("GET", `/channels/${this.id}${path}`, { signal: AbortSignal.any([this.#abort.signal, this.#round.signal]), timeout: 1000 * (PAGE_SECONDS + 1) }); }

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
        this.#round = new AbortController();
        let page = await this.#page(`before=end&wait=${PAGE_SECONDS}`);
        await this.#run(() => this.#add(page, "replace"));
        for (let after = ""; !this.#round.signal.aborted; await this.#run(() => this.#add(page, "append"))) {
          after = page.at(-1)?.position ?? after;
          page = await this.#page(`after=${encodeURIComponent(after)}&follow=true&wait=${FOLLOW_SECONDS}`);
        }
      } catch (error) {
        console.debug(error);
        if (!this.#round.signal.aborted) await sleep(RETRY_MS);
      }
    }
  }

  /** Empties the window once a moderator has acted on it. That needs no keeper, so it does not wait for a page. */
  async #judge() {
    while (!this.#abort.signal.aborted) {
      await sleep(JUDGE_MS);
      if (await this.#verdictsHold().catch(() => true)) continue;
      this.#round.abort();
      this.#rows = [];
      part("preview-log").replaceChildren();
      part("preview-earlier").hidden = true;
    }
  }

  /** Reports whether no moderator has acted on a message in the window, or on one that it quotes. */
  async #verdictsHold() {
    const shown = this.#rows.flatMap(({ message, question }) => (question ? [message, question] : [message]));
    if (!this.#channel.owner || shown.length === 0) return true;
    const body = JSON.stringify({ messages: shown.map(({ post, author, under }) => ({ post, author, under })) });
    const { verdicts } = await call("POST", `/channels/${this.id}/verdicts`, { body, signal: this.#abort.signal });
    // A message that does not decrypt is void whatever its verdict.
    return shown.every((message, i) => (!verdicts[i].void || message.void) && (!verdicts[i].erased || message.erased));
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
    const known = [...page, ...this.#rows.map(({ message }) => message)];
    const added = await Promise.all(page.map(async (message) => {
      const question = await this.#question(message, known);
      return { message, question, row: this.#draw(message, question) };
    }));
    this.#abort.signal.throwIfAborted();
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
    const goTo = () => this.#rows.find((entry) => entry.message.id === question?.id)?.row.scrollIntoView();
    const row = logRow(message, postOf(message), message.author === this.#self, goTo);
    const [quote, post] = [row.querySelector(".quote"), question && postOf(question)];
    if (post) quote?.replaceChildren(element("bdi", "who", post.name || "anonymous"), " ", isolated(quoteOf(post)));
    else quote?.replaceChildren("a message that the keepers do not have");
    return row;
  }
}

/** @type {Preview | undefined} */
let open;
let askedFor = ""; // the channel whose preview the user has opened by hand

/**
 * Opens or closes the preview, as the open channel's status requires.
 * @param {Channel | undefined} channel
 * @param {string} self the node's key
 */
export function showPreview(channel, self) {
  if (askedFor !== channel?.id) askedFor = "";
  // Once it is open it stays until the log has caught up, or it would close a few hundred messages early.
  const behind = channel?.fleet !== undefined && (farBehind(channel) || (open?.id === channel.id && !askedFor && channel.catching_up));
  const wanted = behind || askedFor ? channel : undefined;
  if (open?.id !== wanted?.id) {
    open?.close();
    open = wanted && new Preview(wanted, self);
  }
  part("preview").hidden = !wanted;
  part("skip-ahead").hidden = !behind;
  part("close-preview").hidden = behind;
}

/**
 * @param {() => Channel} current returns the open channel
 * @param {() => void} changed follows when the user has opened or closed the preview, or skipped ahead
 */
export function startPreview(current, changed) {
  part("preview-earlier").onclick = () => open?.showEarlier();
  for (const [id, opens] of /** @type {const} */ ([["open-preview", true], ["close-preview", false]])) {
    part(id).onclick = () => {
      askedFor = opens ? current().id : "";
      changed();
    };
  }
  part("skip-ahead").onclick = () =>
    call("POST", `/channels/${current().id}/skip?wait=${SKIP_SECONDS}`, { timeout: 1000 * (SKIP_SECONDS + 1) }).then(changed, report);
}
