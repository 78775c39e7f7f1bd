// One open channel: a window on its log, in the log's order, and the user's messages that have yet to enter it.

import { call, indexOf, positionLost, postOf } from "./api.js";
import { $, element, isolated, list, plural, say } from "./dom.js";
import { notify, report } from "./errors.js";
import { markHoles } from "./holes.js";
import { early, read } from "./kept.js";
import { Names } from "./names.js";
import { previewed } from "./preview.js";
import { label, logRow, pointUp, quoteOf, row } from "./rows.js";
import { saved } from "./sender.js";
import { Ticks } from "./ticks.js";
import { ended, forgetTypists } from "./typing.js";
import { markRead, readUpTo, unmark, unreadCounter } from "./unread.js";
import { watch } from "./voided.js";

const PAGE = 100; // messages fetched at a time
const MAX_SHOWN = 1000; // past this the window drops its far end
const FEWEST = 20; // a page with fewer messages to show is filled up from the next
const MAX_HIDDEN = 300; // of the hidden messages that it passes meanwhile, the window takes this many
const JUDGE_MS = 500; // the least time between two looks at the verdicts
const NEAR_PX = 40; // a reader this near the end follows it

/** Reports whether the log is on the screen. On a phone the list of channels takes its place. */
const watched = () => !document.hidden && $("scroller").clientHeight > 0;

const hidden = (message) => message.repeat || message.void;

export class Room {
  /** The names that keys have used. */
  names;
  #ticks = new Ticks();
  #abort = new AbortController();
  #work = Promise.resolve(); // the window changes one task at a time
  #queued = false;
  #channel;
  #changed;
  #rows = []; // {message, row, name, key}, a run of the log that lacks only hidden messages; key is that of the user's own send
  #looked = new Map(); // ID -> a message of the log outside the window
  #quoted = new WeakMap(); // a quote -> the message that it shows, which may have left both
  #thinnedAt; // once hidden messages have been left out of the window, the position up to which changes have been read
  #following = true;
  #away; // true from when the reader cannot see the log until they are back at their first unread message
  #missed; // the position after which the window has moved past messages that the reader had not seen
  #held = false; // true while those stay unread
  #newcomer; // true until a channel that was just joined has its history, which is not held as unread
  #stale = false; // true while the rows are of the log that the node had before it was restored
  #adrift = false; // true from when the reader asks for the end until the window is there
  #pending = []; // {id, post} of the user's messages that are saved and not in the log
  #justSaved = new Map(); // ID -> post, from the node's answer until the window or the node's word replaces it
  #furthest = 0; // the index up to which reads have shown the log to go, since the last status may be older
  #top = 0;
  #shape; // the log's size and last row when #top was noted
  #day;
  #judgedAt = -Infinity;

  /**
   * self is the node's key. The room opens at the first unread message if resume is true, and else at the end.
   * changed follows when the reader has read more, or one of their messages turns out to be saved.
   */
  constructor(channel, self, resume, changed) {
    Object.assign(this, { id: channel.id, self, names: new Names(channel.id) });
    [this.#away, this.#newcomer] = [resume, !resume];
    [this.#channel, this.#changed] = [channel, changed];
    $("log").replaceChildren();
    for (const part of ["pending", "blocked", "early", "missed"]) list($(part), [], String);
    if (channel.synced) early.delete(this.id);
    if (channel.start === channel.end && read.get(this.id) === null) read.set(this.id, channel.start);
    forgetTypists();
  }

  close() { this.#abort.abort(); }

  #get(path) { return call("GET", `/channels/${this.id}${path}`, { signal: this.#abort.signal }); }

  /** Returns messages, without the changes between them. Only an empty page shows the end of the log. */
  async #page(side, position, limit = PAGE) {
    const entries = (await this.#get(`/messages?${side}=${encodeURIComponent(position)}&limit=${limit}`)).messages;
    const messages = entries.filter(({ change }) => !change);
    if (entries.length > 0) this.#furthest = Math.max(position === "end" ? 0 : this.#furthest, indexOf(entries.at(-1).position));
    else if (side === "after") this.#furthest = indexOf(position); // a restored log may be shorter
    return messages.length === 0 && entries.length > 0 ? this.#page(side, entries.at(-1).position, limit) : messages;
  }

  /** Is #page that reads on past hidden messages, such as a spammer's, until it has some to show. */
  async #screenful(side, position) {
    const messages = [];
    for (let shown = 0; shown < FEWEST; ) {
      const page = await this.#page(side, position);
      for (const message of side === "before" ? page.toReversed() : page) {
        if (!hidden(message)) shown++;
        else if (messages.length - shown >= MAX_HIDDEN && hidden(messages.at(-1))) {
          messages.pop();
          this.#thinnedAt ??= this.#channel.end;
        }
        messages.push(message);
      }
      if (!page.some(hidden)) break;
      ({ position } = messages.at(-1));
    }
    return side === "before" ? messages.reverse() : messages;
  }

  /** Draws the rows anew whose verdicts have changed. The window may be far from the log's end, where changes are told. */
  async #rejudge() {
    if (!this.#channel.owner || performance.now() - this.#judgedAt < JUDGE_MS) return;
    this.#judgedAt = performance.now();
    const quoted = [...$("log").querySelectorAll(".quote")].map((quote) => this.#quoted.get(quote)).filter(Boolean);
    const known = [...new Set([...this.#rows.map(({ message }) => message), ...this.#looked.values(), ...quoted])];
    const body = JSON.stringify({ messages: known.map(({ post, author, under }) => ({ post, author, under })) });
    const { verdicts } = await call("POST", `/channels/${this.id}/verdicts`, { body, signal: this.#abort.signal });
    for (const [i, message] of known.entries()) {
      const [now, was] = [verdicts[i], message.verdict ?? message];
      const replaced = now.repeat && !message.repeat;
      if (now.unknown || (!replaced && now.void === Boolean(was.void) && now.erased === Boolean(was.erased))) continue;
      Object.assign(message, now, now.void || now.erased ? { payload: "" } : await this.#get(`/messages/${message.id}`), { verdict: now });
      const shown = this.#shown(message.id);
      if (shown?.message === message) this.#redraw(shown);
      for (const quote of $("log").querySelectorAll(`.quote[data-id="${message.id}"]`)) quote.classList.remove("sought");
    }
    if (this.#following && this.#hasEarlier && this.#rows.every(({ message }) => hidden(message))) this.#replace(await this.#screenful("before", "end"));
  }

  /** Reads the window again after a change, if it lacks hidden messages, since one of those may have come to stand. */
  async #refill() {
    if (!this.#thinnedAt) return;
    const { messages } = await this.#get(`/messages?after=${encodeURIComponent(this.#thinnedAt)}&limit=${MAX_SHOWN}`)
      .catch((error) => (positionLost(error) ? { messages: [{ position: this.#channel.end }] } : Promise.reject(error)));
    const thinned = indexOf(this.#last) - indexOf(this.#rows[0]?.message.position) >= this.#rows.length;
    if (thinned && messages.some(({ change }) => change?.keys.length > 0)) {
      if (this.#following) this.#replace(await this.#screenful("before", "end"));
      else await this.#relocate();
    }
    this.#thinnedAt = messages.at(-1)?.position ?? this.#thinnedAt;
  }

  #run(task) {
    const done = this.#work.then(() => this.#abort.signal.aborted || task()).finally(() => this.#settle());
    this.#work = done.catch(() => {});
    return done;
  }

  /**
   * Returns the messages after a position, with some before them. This is where a lost position is handled: if it
   * is trimmed, they are the oldest that are kept, and if it is of a log from before a restore, those as far along this one.
   */
  async #around(position) {
    try {
      const after = await this.#screenful("after", position);
      return [...(await this.#screenful("before", after[0]?.position ?? "end")), ...after];
    } catch (error) {
      if (!positionLost(error) && error.code !== "bad_request") throw error;
    }
    const { start } = await this.#get("");
    if (indexOf(position) <= indexOf(start)) {
      const lost = indexOf(start) - indexOf(position);
      if (lost > 0) notify(`Messages were removed before they were shown: ${lost.toLocaleString("en")}.`);
      return this.#screenful("after", start);
    }
    let [earlier, later] = [await this.#page("before", "end"), []];
    while (earlier.length > 0 && indexOf(earlier[0].position) > indexOf(position)) {
      [earlier, later] = [await this.#page("before", earlier[0].position), earlier];
    }
    return [...earlier, ...later];
  }

  /** Adds up to most messages to the window, or moves it if the log no longer has its last row. */
  async #extend(most, patient) {
    try {
      this.#append(most === PAGE ? await this.#screenful("after", this.#last) : (await this.#page("after", this.#last, most || 1)).slice(0, most));
    } catch (error) {
      if (!positionLost(error)) throw error;
      this.#furthest = 0;
      if (this.#following) return this.#replace(await this.#screenful("before", "end"));
      if (error.code === "stale_position") return this.#relocate(patient);
      if (most > 0) await this.#moveTo(this.#last);
    }
  }

  /** Moves the window to the first message after a position, or to the nearest that the log has. */
  async #moveTo(position) {
    const messages = await this.#around(position);
    this.#following = false;
    this.#replace(messages);
    (this.#rows.find(({ message }) => indexOf(message.position) > indexOf(position)) ?? this.#rows.at(-1))?.row.scrollIntoView();
  }

  /**
   * Takes the rows anew from a restored log, and keeps the one that is being read where it is. If patient is true
   * the old rows stay for as long as the node may yet get that message back.
   */
  async #relocate(patient) {
    this.#stale = true;
    const topOf = ({ row }) => row.getBoundingClientRect().top;
    const reading = this.#rows.find(({ message }) => !this.#above(indexOf(message.position))) ?? this.#rows.at(-1);
    const { position } = await this.#get(`/messages/${reading.message.id}`);
    if (!position) return patient && !this.#channel.synced ? undefined : this.#moveTo(reading.message.position);
    const [messages, was] = [await this.#around(position), topOf(reading)];
    this.#replace(messages);
    this.#showButtons();
    $("scroller").scrollTop += topOf(this.#shown(reading.message.id) ?? this.#rows[0]) - was;
  }

  get #last() { return this.#rows.at(-1)?.message.position ?? this.#channel.start; }

  get #hasEarlier() { return this.#rows.length > 0 && indexOf(this.#rows[0].message.position) > indexOf(this.#channel.start) + 1; }

  /** How many messages are known to follow the window. */
  get #beyond() { return Math.max(indexOf(this.#channel.end), this.#furthest) - indexOf(this.#last); }

  /** Brings the room up to a status of its channel. A failure is mended by the next one. */
  update(channel) {
    this.#channel = channel;
    sessionStorage.joining = this.#newcomer && channel.behind > 0 ? this.id : ""; // so that a reload goes on following
    if (this.#queued) return;
    this.#queued = true;
    this.#run(async () => {
      this.#queued = false;
      if (this.#away && watched()) await this.#resume();
      await this.#advance();
      await this.#rejudge();
      await this.#refill();
      this.#adrift = false;
      this.#settle();
      if (this.#channel.synced && this.#last === this.#channel.end) this.#newcomer = false;
      this.#showMissed();
      await this.#showWaiting();
      this.#settle();
      await this.#showQuotes();
      await this.#showEarly();
      await this.#ticks.update(this.#channel, this.#abort.signal);
    }).catch(() => {});
  }

  /** Marks the first unread message, and moves the window to it. */
  async #resume() {
    const position = readUpTo(this.#channel);
    if (unreadCounter()(this.#channel) > 0) {
      if (!this.#rows.some(({ message }) => indexOf(message.position) === indexOf(position) + 1)) {
        this.#replace(await this.#around(position));
      }
      const first = this.#newsAfter(position);
      if (first && this.#away) this.#point(first.row, "first-unread");
    }
    this.#away = false;
  }

  /** Returns the first row after a position that is not the user's own, hidden or removed. */
  #newsAfter(position) {
    return this.#rows.find(({ message }) => indexOf(message.position) > indexOf(position) && message.author !== this.self && !hidden(message) && !message.erased);
  }

  /** Reports whether the first unread message is above the screen. */
  #passedUnread() {
    const place = readUpTo(this.#channel);
    if (this.#rows.length > 0 && indexOf(this.#rows[0].message.position) > indexOf(place) + 1) return unreadCounter()(this.#channel) > 0;
    const first = this.#newsAfter(place);
    return Boolean(first) && this.#above(indexOf(first.message.position));
  }

  /** Gives one row a class, and scrolls to it. */
  #point(target, className) {
    $("log").querySelector(`.${className}`)?.classList.remove(className);
    target.classList.add(className);
    this.#following = false;
    this.#settle(); // the buttons around the log take their room first
    target.scrollIntoView();
    this.scrolled();
  }

  async #advance() {
    if (this.#last === this.#channel.end) return;
    const far = this.#beyond > PAGE;
    if (this.#rows.length === 0 || (far && this.#following)) return this.#replace(await this.#screenful("before", "end"));
    // Making room would drop the top of the window, where a reader who does not follow may be. Adding none still
    // finds out whether the rows are of this log.
    const room = far ? 0 : Math.min(PAGE, MAX_SHOWN - this.#rows.length);
    await this.#extend(this.#following ? PAGE : room, true);
  }

  #replace(messages) {
    $("log").replaceChildren();
    [this.#rows, this.#stale] = [[], false];
    this.#append(messages);
  }

  #append(messages) {
    const added = this.#drawAll(messages);
    this.#rows.push(...added);
    $("log").append(...added.map(({ row }) => row));
    for (const { row } of this.#rows.splice(0, this.#rows.length - MAX_SHOWN)) row.remove();
    for (const { author } of messages) ended(author);
    for (const { id } of messages) this.#justSaved.delete(id);
    this.#pending = this.#pending.filter(({ id }) => !this.#shown(id));
    this.#showPending();
    for (const quote of $("log").querySelectorAll(".quote:disabled")) {
      if (messages.some(({ id }) => id === quote.dataset.id)) quote.classList.remove("sought"); // its question came late
    }
  }

  showEarlier() {
    this.#run(async () => {
      const earlier = () => this.#screenful("before", this.#rows[0].message.position);
      const messages = await earlier().catch((error) => (error.code === "stale_position" ? this.#relocate().then(earlier) : Promise.reject(error)));
      const added = this.#drawAll(messages);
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

  showLater() { this.#run(() => this.#extend(PAGE)).catch(report); }

  /** Moves to the end, and counts all before it as read. */
  showLatest() {
    [this.#missed, this.#held] = [undefined, false];
    read.set(this.id, this.#channel.end);
    this.#toEnd();
  }

  /** Moves to the end, where the user has just written or previewed. What they had yet to see stays unread. */
  showEnd() {
    if (!this.#following && unreadCounter()(this.#channel) > 0) [this.#missed, this.#held] = [this.#missed ?? readUpTo(this.#channel), true];
    this.#toEnd();
  }

  #toEnd() {
    [this.#following, this.#away, this.#shape] = [true, false, undefined];
    this.#adrift = this.#beyond > 0;
    this.#settle();
    this.update(this.#channel);
  }

  /** Keeps a message that the node has just saved in view, whether or not the node answers again. */
  showSaved({ name, text, file, key }, id) {
    if (!this.#shown(id)) this.#justSaved.set(id, { name, text, file, key });
    this.#showPending();
  }

  #showPending() {
    const recent = [...this.#justSaved].filter(([id]) => !this.#pending.some((message) => message.id === id)).map(([id, post]) => ({ id, post }));
    // The log may have another try of the same send.
    const logged = ({ key }) => key && this.#rows.some((entry) => entry.key === key);
    list($("pending"), [...this.#pending, ...recent].filter(({ id, post }) => !logged(post) && !previewed(id)), ({ id, post }) => this.#drawOwn(row(this.self, post), id, post));
  }

  /** Moves the window to a message, however old. */
  #goTo(id) {
    this.#run(async () => {
      const message = await this.#firstTry(this.#shown(id)?.message ?? (await this.#get(`/messages/${encodeURIComponent(id)}`)));
      if (!message?.position) return notify("That message is no longer kept on this node.");
      if (!this.#shown(message.id)) {
        const [before, after] = [await this.#screenful("before", message.position), await this.#screenful("after", message.position)];
        this.#replace([...before, message, ...after]);
      }
      this.#point(this.#shown(message.id).row, "found");
    }).catch(report);
  }

  /** Returns the message that stands for a repeat, if it is kept, and any other message as it is. */
  async #firstTry(message) {
    if (!message?.repeat) return message;
    const stands = ({ post, repeat }) => post === message.post && !repeat;
    const known = this.#rows.find((entry) => stands(entry.message))?.message ?? [...this.#looked.values()].find(stands);
    if (known) return known;
    for (let page = [message]; page.length > 0; page = await this.#page("before", page[0].position, MAX_SHOWN)) {
      const first = page.find(stands);
      if (first) return this.#remember(first);
    }
    return undefined;
  }

  #shown(id) { return this.#rows.findLast(({ message }) => message.id === id); }

  /** Returns the message of the log with that ID and its payload, which the window lacks for a repeat, or nothing. */
  async #find(id) {
    const shown = this.#shown(id)?.message;
    const known = shown && !shown.repeat ? shown : this.#looked.get(id);
    if (known) return known;
    if (!/^[\w-]+$/.test(id)) return undefined; // anyone may write anything as the ID that they answer, even a path
    const message = await this.#get(`/messages/${id}`).catch((error) => {
      if (error.code !== "bad_request") throw error;
    });
    return message?.position ? this.#remember(message) : undefined;
  }

  #remember(message) {
    if (this.#looked.size >= MAX_SHOWN) this.#looked.clear();
    this.#looked.set(message.id, message);
    return message;
  }

  #drawAll(messages) {
    watch(this.#channel, messages.filter(({ author }) => author === this.self));
    return messages.map((message) => this.#draw(message));
  }

  /** Draws the removed messages anew whose authors' names have come later. */
  #credit() {
    for (const entry of this.#rows) if (entry.message.erased && !entry.name && this.names.get(entry.message.author)) this.#redraw(entry);
  }

  #redraw(entry) { entry.row.replaceWith(Object.assign(entry, this.#draw(entry.message)).row); }

  #draw(message) {
    const post = this.names.postOf(message);
    const own = message.author === this.self && !hidden(message);
    const made = logRow(message, post, own, (id) => this.#goTo(id));
    if (own) this.#drawOwn(made, message.id, post);
    if (!message.erased && !message.void) this.names.learn(message, post.name);
    return { message, row: made, name: post.name, key: own && post.key };
  }

  /** Marks a row as the user's. The node has that message, so the row replaces any that said "not saved yet". */
  #drawOwn(made, id, post) {
    if (saved(this.#channel, post.key, id)) this.#changed();
    return this.#ticks.add(made, id);
  }

  async #showQuotes() {
    this.#credit();
    for (const quote of [...$("log").querySelectorAll(".quote:not(.sought)")].reverse()) {
      const question = await this.#find(quote.dataset.id);
      const post = question && this.names.postOf(question);
      this.#quoted.set(quote, question);
      if (post) quote.replaceChildren(element("bdi", "who", post.name || "anonymous"), " ", isolated(quoteOf(post)));
      else quote.replaceChildren("a message that is not kept here");
      quote.disabled = !post;
      quote.classList.add("sought");
    }
  }

  /** Shows what is saved but not in the log yet, and what waits for a missing message. */
  async #showWaiting() {
    const pending = [];
    // A node that is behind may have confirmed messages that its log lacks, and its status does not count those.
    const mayHaveAny = this.#channel.outbox > 0 || !this.#channel.synced || this.#pending.length > 0;
    const outbox = mayHaveAny ? (await this.#get(`/pending?limit=${PAGE}`)).messages : [];
    watch(this.#channel, outbox);
    for (const message of outbox) {
      if (!message.void && !(await this.#find(message.id))) pending.push({ id: message.id, post: postOf(message) });
    }
    for (const id of [...this.#justSaved.keys()]) {
      const { state, position } = await this.#get(`/messages/${id}`);
      if (state === "unknown" || state === "void" || (position && (!this.#following || indexOf(position) <= indexOf(this.#last)))) this.#justSaved.delete(id);
    }
    this.#pending = pending;
    this.#showPending();
    const blocked = this.#channel.missing.length > 0 ? (await this.#get(`/blocked?limit=${PAGE}`)).messages : [];
    const more = blocked.length > 0 ? this.#channel.parked - blocked.length : 0;
    list($("blocked"), more > 0 ? [...blocked, { more }] : blocked, (message) =>
      (message.more ? element("p", "note", `and ${plural(more, "more message")}`) : row(message.author, postOf(message))));
  }

  /** Reports whether the message with that index has left the screen at the top. */
  #above(index) {
    const entry = this.#rows.find(({ message }) => indexOf(message.position) >= index);
    if (!entry) return false;
    return indexOf(entry.message.position) > index || entry.row.getBoundingClientRect().bottom <= $("scroller").getBoundingClientRect().top;
  }

  /** Offers the way back to the first message that went by unseen, as a backlog does after an outage. */
  #showMissed() {
    const forget = () => {
      [this.#missed, this.#held] = [undefined, false];
      this.#showPlace();
    };
    pointUp($("missed"), this.#missed && "First unread message", forget, () => {
      if (!this.#held) unmark(this.id, this.#missed);
      this.#away = true;
      this.update(this.#channel);
    });
  }

  /** Keeps the user's last message in sight if history that the node had yet to fetch has pushed it up. */
  async #showEarly() {
    const id = early.get(this.id);
    const message = id && (await this.#firstTry(await this.#find(id)));
    const buried = message && this.#above(indexOf(message.position));
    if (message && !buried && this.#channel.synced && this.#last === this.#channel.end) early.delete(this.id);
    pointUp($("early"), buried && `You wrote: ${quoteOf(postOf(message))}`, () => early.delete(this.id), () => this.#goTo(early.get(this.id) ?? id));
  }

  /** Keeps a reader who follows the end there, whatever has changed the size of the log or of its box. */
  resized() {
    this.#settle();
    if (this.#away) this.update(this.#channel);
  }

  scrolled() {
    if (!watched()) return;
    const { scrollHeight, scrollTop, clientHeight } = $("scroller");
    if (scrollHeight - scrollTop - clientHeight < NEAR_PX) this.#following ||= $("later").hidden;
    else if (scrollTop < this.#top) this.#following = false;
    this.#top = scrollTop;
    this.#showPlace();
  }

  #showButtons() {
    $("earlier").hidden = !this.#hasEarlier;
    $("later").hidden = (this.#following && !this.#adrift) || this.#beyond <= 0;
  }

  #settle() {
    if (this.#abort.signal.aborted) return; // the screen is another room's by now, and says nothing of what was read here
    markHoles($("log"), this.#rows, this.#channel.gaps);
    this.#showButtons();
    // With the same shape only the reader can have scrolled, and the event for that may still be on its way.
    const shape = `${$("scroller").scrollHeight} ${$("scroller").clientHeight} ${this.#last}`;
    if (shape !== this.#shape) {
      if (this.#following) this.#jumpToEnd();
      [this.#top, this.#shape] = [$("scroller").scrollTop, shape];
    }
    this.#showPlace();
    const today = new Date().toDateString();
    if (this.#day !== today) $("log").querySelectorAll("time").forEach(label);
    this.#day = today;
  }

  /** Scrolls to the end. What the reader had not seen, and is now above them, stays unread. */
  #jumpToEnd() {
    $("scroller").scrollTop = $("scroller").scrollHeight;
    if (!watched() || this.#away || this.#held || !this.#passedUnread()) return;
    [this.#missed, this.#held] = [this.#missed ?? readUpTo(this.#channel), !this.#newcomer];
  }

  /** Notes how far the reader has come, and says what is below them. */
  #showPlace() {
    this.#away ||= !watched() && this.#following;
    if (this.#held && !this.#adrift && !this.#passedUnread()) { // they are back at what they had passed
      [this.#missed, this.#held] = [undefined, false];
      this.#showMissed();
    }
    const { bottom } = $("scroller").getBoundingClientRect();
    const seen = this.#following ? this.#rows.at(-1) : this.#rows.findLast(({ row }) => row.getBoundingClientRect().bottom <= bottom);
    if (seen && watched() && !this.#away && !this.#held && !this.#stale && markRead(this.id, seen.message)) this.#changed();
    const fresh = unreadCounter()(this.#channel, indexOf(seen?.message.position ?? 0));
    say("below", !this.#following && `↓ ${fresh > 0 ? plural(fresh, "new message") : "Latest"}`);
  }
}
