// One open channel: its log, with each reply under its question, and the user's own sends.

import { call, decode, events } from "./api.js";
import { $, avatar, element, report, short } from "./dom.js";
import { showStatus } from "./status.js";

const PAGE = 100; // messages fetched at a time
const MAX_SHOWN = 2000; // past this, a reader at the end drops the older ones from the page
const RETRY_MS = 1000;
const TYPING_MS = 4000; // how long a typing notice lasts; one is sent twice as often

export class Room {
  #abort = new AbortController();
  #messages = []; // in the order of the log
  #shown = new Map(); // ID -> {post, row, replies}
  #pending = new Map(); // ID -> row of a saved message that is not in the log yet
  #confirmed = new Set();
  #asking = false;
  #names = new Map();
  #typing = new Map(); // key -> {name, until}
  #typedAt = 0;
  #replyTo = "";
  #attempt = {}; // the last send that failed, so that sending it again reuses its key
  #following = true; // whether the reader is at the end
  #top = 0;
  #frame = 0;

  constructor(id, self) {
    Object.assign(this, { id, self, path: `/channels/${id}` });
    for (const part of ["log", "pending", "typing"]) $(part).replaceChildren();
    this.reply("");
    this.#keep(() => this.#followLog());
    this.#keep(() => this.#followEvents());
    this.#keep(() => this.#askConfirmations());
  }

  close() { this.#abort.abort(); }

  #call(method, path, options) { return call(method, this.path + path, { signal: this.#abort.signal, ...options }); }

  /** Runs task again after each end or failure, until the room closes. */
  async #keep(task) {
    while (!this.#abort.signal.aborted) {
      try {
        await task();
      } catch (error) {
        if (error.code === "stale_position" || error.code === "trimmed") this.#messages = [];
        else if (!this.#abort.signal.aborted) report(error);
      }
      await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    }
  }

  async #followLog() {
    if (this.#messages.length === 0) {
      this.#messages = (await this.#call("GET", `/messages?before=end&limit=${PAGE}`)).messages;
      this.#redraw(this.#messages.length === PAGE);
      this.#scroll();
    }
    const after = this.#messages.at(-1)?.position ?? (await this.#start());
    for await (const [, message] of events(`${this.path}/stream?after=${encodeURIComponent(after)}`, this.#abort.signal)) {
      this.#messages.push(message);
      this.#draw(message);
      if (this.#following && this.#messages.length > MAX_SHOWN) {
        this.#messages = this.#messages.slice(-PAGE);
        this.#redraw(true);
      }
      this.#scroll();
    }
  }

  async #start() { return (await this.#call("GET", "")).start; }

  async showEarlier() {
    const first = this.#messages[0].position;
    const { messages } = await this.#call("GET", `/messages?before=${encodeURIComponent(first)}&limit=${PAGE}`);
    if (this.#messages[0].position !== first) return;
    const fromEnd = $("scroller").scrollHeight - $("scroller").scrollTop;
    this.#messages.unshift(...messages);
    this.#redraw(messages.length === PAGE);
    $("scroller").scrollTop = $("scroller").scrollHeight - fromEnd;
  }

  #redraw(more) {
    $("earlier").hidden = !more;
    $("log").replaceChildren();
    this.#shown.clear();
    for (const message of this.#messages) this.#draw(message);
  }

  // Causal order puts a question before its replies, so one pass builds every thread.
  #draw(message) {
    const post = decode(message.payload);
    const question = this.#shown.get(post.reply_to);
    const row = this.#row(message, post);
    const replies = question?.replies ?? element("div", "replies");
    if (post.reply_to && !question?.opens) {
      row.querySelector("p").before(element("q", "", question?.post.text.slice(0, 80) ?? "an earlier message"));
    }
    const answer = element("button", "answer", "Reply");
    answer.onclick = () => this.reply(message.id);
    row.append(answer);
    if (question) replies.append(row);
    else $("log").append(element("div", "thread", row, replies));
    this.#shown.set(message.id, { post, row, replies, opens: !question });
    this.#pending.get(message.id)?.remove();
    this.#pending.delete(message.id);
    if (post.name) this.#names.set(message.author, post.name);
    if (this.#typing.delete(message.author)) this.#showTyping();
  }

  #row({ id, author }, post) {
    const heading = element("div", "heading", element("bdi", "who", post.name || "anonymous"), element("span", "key", short(author)));
    const row = element("article", "", avatar(author, post.name), element("div", "body", heading, element("p", "", post.text)));
    row.querySelector("p").dir = "auto";
    if (author === this.self) {
      const tick = element("span", "tick");
      tick.dataset.id = id;
      this.#mark(tick);
      heading.append(tick);
      this.#askConfirmations().catch(() => {}); // the periodic round reports failures
    }
    return row;
  }

  #mark(tick) {
    const confirmed = this.#confirmed.has(tick.dataset.id);
    tick.classList.toggle("confirmed", confirmed);
    [tick.textContent, tick.title] = confirmed ? ["✓✓", "Confirmed by other members"] : ["✓", "Saved on this node"];
  }

  // Messages are confirmed roughly in order, so one request at a time is enough.
  async #askConfirmations() {
    if (this.#asking) return;
    this.#asking = true;
    try {
      await null; // let the caller put its row on the page
      for (const tick of $("scroller").querySelectorAll(".tick:not(.confirmed)")) {
        const { id, state } = await this.#call("GET", `/messages/${tick.dataset.id}?wait=1`);
        if (state === "saved") break;
        if (state !== "confirmed") continue;
        this.#confirmed.add(id);
        for (const same of $("scroller").querySelectorAll(`.tick[data-id="${id}"]`)) this.#mark(same);
      }
    } finally {
      this.#asking = false;
    }
  }

  async #followEvents() {
    for await (const [name, data] of events(`${this.path}/events`, this.#abort.signal)) {
      if (name === "status") {
        showStatus(data, this.#names);
        if (data.missing.length > 0) await this.#showBlocked();
        this.#scroll();
      } else if (decode(data.payload).text === "") {
        this.#typing.set(data.from, { name: decode(data.payload).name || short(data.from), until: Date.now() + TYPING_MS });
        this.#showTyping();
        setTimeout(() => this.#abort.signal.aborted || this.#showTyping(), TYPING_MS + 50);
      }
    }
  }

  async #showBlocked() {
    const { messages } = await this.#call("GET", "/blocked?limit=20");
    $("blocked").replaceChildren(...messages.map((message) => this.#row(message, decode(message.payload))));
  }

  #showTyping() {
    for (const [key, { until }] of this.#typing) if (until < Date.now()) this.#typing.delete(key);
    const names = [...this.#typing.values()].map(({ name }) => name);
    $("typing").textContent = names.length > 3 ? "Several people are typing…"
      : names.length > 0 ? `${names.join(", ")} ${names.length > 1 ? "are" : "is"} typing…` : "";
  }

  /** Tells the others that the user is typing: an ephemeral post with no text. */
  typed(name) {
    if (Date.now() - this.#typedAt < TYPING_MS / 2) return;
    this.#typedAt = Date.now();
    this.#call("POST", "/ephemeral", { body: JSON.stringify({ name, text: "" }) }).catch(() => {});
  }

  reply(id) {
    this.#replyTo = id;
    $("replying").hidden = !id;
    $("replying").firstChild.textContent = `Replying to: ${this.#shown.get(id)?.post.text.slice(0, 80)}`;
    $("text").focus();
  }

  async send(name, text) {
    const post = { name, text, reply_to: this.#replyTo || undefined };
    const body = JSON.stringify(post);
    const key = this.#attempt.body === body ? this.#attempt.key : crypto.randomUUID();
    this.#attempt = {};
    this.reply("");
    try {
      // No signal: changing channel must not abandon a send.
      const { id } = await call("POST", `${this.path}/messages`, { body, headers: { "Idempotency-Key": key } });
      if (this.#abort.signal.aborted || this.#shown.has(id) || this.#pending.has(id)) return;
      this.#pending.set(id, $("pending").appendChild(this.#row({ id, author: this.self }, post)));
    } catch (error) {
      this.#attempt = { body, key };
      if (!this.#abort.signal.aborted) this.reply(post.reply_to ?? "");
      throw error;
    } finally {
      this.#following ||= !post.reply_to;
      this.#scroll();
    }
  }

  scrolled() {
    const { scrollHeight, scrollTop, clientHeight } = $("scroller");
    if (scrollTop < this.#top) this.#following = false;
    if (scrollHeight - scrollTop - clientHeight < 40) this.#following = true;
    this.#top = scrollTop;
  }

  #scroll() {
    this.#frame ||= requestAnimationFrame(() => {
      this.#frame = 0;
      if (this.#following) $("scroller").scrollTop = $("scroller").scrollHeight;
    });
  }
}
