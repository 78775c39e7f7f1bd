// One open channel: a window on its log, in the log's order, and the user's messages that have yet to enter it.

import { call, decode, indexOf } from "./api.js";
import { answer } from "./composer.js";
import { $, button, element, isolated, list, plural, say } from "./dom.js";
import { notify, report } from "./errors.js";
import { read } from "./kept.js";
import { addTick, confirm, quoteOf, row } from "./rows.js";
import { ended, forgetTypists } from "./typing.js";

const PAGE = 100; // messages fetched at a time
const MAX_SHOWN = 1000; // past this the window drops its far end
const NEAR_PX = 40; // a reader this near the end follows it

export class Room {
  /** The names that keys have used. */
  names = new Map();
  #abort = new AbortController();
  #work = Promise.resolve(); // the window changes one task at a time
  #queued = false;
  #channel;
  #changed;
  #rows = []; // {message, row}, an unbroken run of the log
  #looked = new Map(); // ID -> a message of the log outside the window
  #following = true;
  #seen = 0; // the index up to which the reader has been
  #top = 0;

  /** self is the node's key. changed follows when the reader has read more. */
  constructor(channel, self, changed) {
    Object.assign(this, { id: channel.id, self });
    [this.#channel, this.#changed] = [channel, changed];
    $("log").replaceChildren();
    for (const part of ["pending", "blocked"]) list($(part), [], String);
    forgetTypists();
    this.#settle();
  }

  close() { this.#abort.abort(); }

  #get(path) { return call("GET", `/channels/${this.id}${path}`, { signal: this.#abort.signal }); }

  async #page(side, position) { return (await this.#get(`/messages?${side}=${encodeURIComponent(position)}&limit=${PAGE}`)).messages; }

  #run(task) {
    const done = this.#work.then(task).finally(() => this.#abort.signal.aborted || this.#settle());
    this.#work = done.catch(() => {});
    return done;
  }

  get #last() { return this.#rows.at(-1)?.message.position ?? this.#channel.start; }

  /** Brings the room up to a status of its channel. A failure is mended by the next one. */
  update(channel) {
    this.#channel = channel;
    if (this.#queued) return;
    this.#queued = true;
    this.#run(async () => {
      this.#queued = false;
      await this.#advance();
      await this.#showWaiting();
      this.#settle();
      await this.#showQuotes();
      await this.#askConfirmations();
    }).catch(() => {});
  }

  async #advance() {
    if (this.#last === this.#channel.end) return;
    const far = indexOf(this.#channel.end) - indexOf(this.#last) > PAGE;
    if (this.#rows.length === 0 || (far && this.#following)) return this.#replace(await this.#page("before", "end"));
    if (!this.#following && (far || this.#rows.length >= MAX_SHOWN)) return;
    try {
      this.#append(await this.#page("after", this.#last));
    } catch (error) {
      if (error.code !== "stale_position" && error.code !== "trimmed") throw error;
      this.#replace(await this.#page("before", "end"));
    }
  }

  #replace(messages) {
    $("log").replaceChildren();
    this.#rows = [];
    this.#append(messages);
  }

  #append(messages) {
    const added = messages.map((message) => this.#draw(message));
    this.#rows.push(...added);
    $("log").append(...added.map(({ row }) => row));
    for (const { row } of this.#rows.splice(0, this.#rows.length - MAX_SHOWN)) row.remove();
    for (const { author } of messages) ended(author);
  }

  showEarlier() {
    this.#run(async () => {
      const added = (await this.#page("before", this.#rows[0].message.position)).map((message) => this.#draw(message));
      const anchor = this.#rows[0].row;
      const was = anchor.getBoundingClientRect().top;
      this.#following = false;
      this.#rows.unshift(...added);
      $("log").prepend(...added.map(({ row }) => row));
      for (const { row } of this.#rows.splice(MAX_SHOWN)) row.remove();
      $("scroller").scrollTop += anchor.getBoundingClientRect().top - was;
      await this.#showQuotes();
    }).catch(report);
  }

  showLater() { this.#run(async () => this.#append(await this.#page("after", this.#last))).catch(report); }

  showLatest() {
    this.#following = true;
    this.update(this.#channel);
  }

  /** Moves the window to a message, however old. */
  #goTo(id) {
    this.#run(async () => {
      if (!this.#shown(id)) {
        const message = await this.#get(`/messages/${encodeURIComponent(id)}`);
        if (!message.position) return notify("That message is no longer kept on this node.");
        const [before, after] = [await this.#page("before", message.position), await this.#page("after", message.position)];
        this.#replace([...before, message, ...after]);
      }
      this.#following = false;
      $("log").querySelector(".found")?.classList.remove("found");
      this.#shown(id).row.classList.add("found");
      this.#shown(id).row.scrollIntoView({ block: "center" });
    }).catch(report);
  }

  #shown(id) { return this.#rows.findLast(({ message }) => message.id === id); }

  /** Returns the message of the log with that ID, or nothing. */
  async #find(id) {
    const known = this.#shown(id)?.message ?? this.#looked.get(id);
    if (known) return known;
    const message = await this.#get(`/messages/${encodeURIComponent(id)}`).catch((error) => {
      if (error.code !== "bad_request") throw error; // anyone may write anything as the ID that they answer
    });
    if (!message?.position) return undefined;
    if (this.#looked.size >= MAX_SHOWN) this.#looked.clear();
    this.#looked.set(id, message);
    return message;
  }

  #draw(message) {
    const post = decode(message.payload);
    const made = row(message.author, post);
    if (post.reply_to) {
      const quote = button("quote", () => this.#goTo(post.reply_to), "…");
      quote.dataset.wants = post.reply_to;
      made.querySelector("p").before(quote);
    }
    if (message.arrived) {
      const arrived = new Date(message.arrived);
      const time = element("time", "", arrived.toLocaleTimeString([], { timeStyle: "short" }));
      made.querySelector(".heading").append(Object.assign(time, { title: `Arrived here ${arrived.toLocaleString()}` }));
    }
    if (message.author === this.self) addTick(made, message.id);
    made.append(button("answer", () => answer(message.id, quoteOf(post)), "Reply"));
    if (post.name) this.names.set(message.author, post.name);
    return { message, row: made };
  }

  async #showQuotes() {
    for (const quote of [...$("log").querySelectorAll(".quote[data-wants]")].reverse()) {
      const question = await this.#find(quote.dataset.wants);
      const post = question && decode(question.payload);
      if (post) quote.replaceChildren(element("bdi", "who", post.name || "anonymous"), " ", isolated(quoteOf(post)));
      else quote.replaceChildren("a message that is not kept here");
      quote.disabled = !post;
      delete quote.dataset.wants;
    }
  }

  /** Shows what is saved but not in the log yet, and what waits for a missing message. */
  async #showWaiting() {
    const pending = [];
    for (const message of this.#channel.outbox > 0 ? (await this.#get(`/outbox?limit=${PAGE}`)).messages : []) {
      if (!(await this.#find(message.id))) pending.push(message);
    }
    list($("pending"), pending, ({ id, payload }) => addTick(row(this.self, decode(payload)), id));
    const blocked = this.#channel.missing.length > 0 ? (await this.#get("/blocked?limit=20")).messages : [];
    list($("blocked"), blocked, ({ author, payload }) => row(author, decode(payload)));
  }

  // Messages are confirmed roughly in order, so the first that is not ends the round.
  async #askConfirmations() {
    for (const tick of $("log").querySelectorAll(".tick:not(.confirmed)")) {
      const { state } = await this.#get(`/messages/${tick.dataset.id}`);
      if (state === "saved") return;
      if (state === "confirmed") confirm(tick);
    }
  }

  scrolled() {
    const { scrollHeight, scrollTop, clientHeight } = $("scroller");
    if (scrollHeight - scrollTop - clientHeight < NEAR_PX) this.#following ||= $("later").hidden;
    else if (scrollTop < this.#top) this.#following = false;
    this.#top = scrollTop;
    this.#showPlace();
  }

  #settle() {
    const { start, end } = this.#channel;
    $("earlier").hidden = this.#rows.length === 0 || indexOf(this.#rows[0].message.position) <= indexOf(start) + 1;
    $("later").hidden = this.#following || indexOf(this.#last) >= indexOf(end);
    if (this.#following) $("scroller").scrollTop = $("scroller").scrollHeight;
    this.#top = $("scroller").scrollTop;
    this.#showPlace();
  }

  /** Notes how far the reader has come, and says what is below them. */
  #showPlace() {
    const fresh = indexOf(this.#channel.end) - this.#seen;
    say("below", !this.#following && `↓ ${fresh > 0 ? plural(fresh, "new message") : "Latest"}`);
    if (!this.#following || this.#rows.length === 0) return;
    this.#seen = indexOf(this.#last);
    if (document.hidden || (read.get(this.id) ?? 0) >= this.#seen) return;
    read.set(this.id, this.#seen);
    this.#changed();
  }
}
