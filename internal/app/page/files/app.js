// Asks the node how it is, again and again, and draws the page from the last answer.

import { pass } from "./access.js";
import { call, decode } from "./api.js";
import { showAppointment } from "./appointment.js";
import { check } from "./check.js";
import { compose, startComposer } from "./composer.js";
import { startDialogs, updateDialogs } from "./dialogs.js";
import { $, button, element, isolated, list, nameOf, say, short, sleep } from "./dom.js";
import { explain, notify } from "./errors.js";
import { drafts, fleets, read, unsent } from "./kept.js";
import { listen } from "./live.js";
import { findLost } from "./lost.js";
import { requoteRemoval, startMembers } from "./members.js";
import { showPreview, startPreview } from "./preview.js";
import { requote } from "./quotes.js";
import { Room } from "./room.js";
import { unsentRow, voidRow } from "./rows.js";
import { send, strand, waiting } from "./sender.js";
import { showNode, showStatus, stateOf } from "./status.js";
import { forgetSummary, mentionToCome, refreshSummaries, stillToCome } from "./summaries.js";
import { began, isMuted } from "./typing.js";
import { mentionUnread, placeMarks, placeOwn, sift, unreadCounter } from "./unread.js";
import { dismiss, judgeWritten, voided } from "./voided.js";

const REFRESH_MS = 1000; // at the latest; an event brings a refresh on sooner
const REST_MS = 50; // the least pause between two
const OVERDUE_MS = 2000; // a node that takes longer counts as not answering
const CHECK_MS = 5000; // how often the node is made to test that the open channel is up to date
const REVIEW_MS = 1000; // how often what the browser keeps of owned channels is checked against their verdicts

let node;
let channels = [];
let problem = ""; // why the last answer may be out of date
let room;
let chosen = false;
let entries = 0; // counts the channels entered here, so that a list from before one is not taken for its end
let wake = () => {};

const current = () => channels.find(({ id }) => id === room?.id);

// Only the user changes the channel. If the page did, the rest of what they are typing would go to other people.
function choose(channel, resume) {
  room?.close();
  room = new Room(channel, node.key, resume, show);
  chosen = true;
  sessionStorage.channel = localStorage.channel = channel.id;
  compose(channel);
  document.body.classList.remove("choosing");
  show();
  room.update(channel);
}

// The node lists its channels in no lasting order.
const byName = (a, b) => nameOf(a).localeCompare(nameOf(b), [], { numeric: true }) || a.id.localeCompare(b.id);

function showChannels() {
  const unreadIn = unreadCounter();
  const refused = new Set(waiting().filter((message) => message.refused).map(({ channel }) => channel));
  for (const { id } of channels) if (voided(id).length > 0) refused.add(id);
  const rows = channels.map((c) => ({ id: c.id, name: nameOf(c), state: stateOf(c, !problem)[0], open: c.id === room?.id, unread: unreadIn(c) + stillToCome(c) }));
  // The buttons outlive their counts, so that a busy channel does not take a click or the focus away.
  list($("channels"), rows.map(({ id, name }) => ({ id, name })), ({ id, name }) =>
    button("", () => choose(channels.find((c) => c.id === id), true),
      element("bdi", "name", name), element("span", "not-sent", "not sent"),
      Object.assign(element("span", "at", "@"), { title: "You are mentioned" }), element("span", "unread")));
  rows.forEach(({ id, state, open, unread }, i) => {
    const made = Object.assign($("channels").children[i], { className: state, ariaCurrent: open });
    made.querySelector(".not-sent").hidden = !refused.has(id);
    made.querySelector(".at").hidden = !mentionUnread(channels[i]) && !mentionToCome(channels[i]);
    Object.assign(made.lastChild, { hidden: unread === 0, textContent: unread.toLocaleString("en") });
  });
  $("at").hidden = !$("channels").querySelector(".at:not([hidden])");
  const total = rows.reduce((sum, { unread }) => sum + unread, 0);
  document.title = total > 0 ? `(${total}) Skein` : "Skein";
  say("unread", total > 0 && total.toLocaleString("en"));
  say("not-sent", rows.some(({ id, open }) => refused.has(id) && !open) && "not sent");
}

/** Shows text that was written for a channel that the node has left. If the node rejoins it is there again, and still not sent. */
function showOrphans() {
  const orphans = [...waiting(), ...drafts.all()].filter(({ channel, text }) => text.trim() && !channels.some(({ id }) => id === channel));
  list($("orphans"), orphans, ({ channel, title, text, key, at }) => element("div", "banner warn",
    "Not sent, since this node is no longer in ", isolated(title), ":", element("p", "", text),
    button("", () => { (at ? unsent.delete(key) : drafts.delete(channel)); show(); }, "Discard")));
}

function show() {
  say("problem", problem);
  $("starting").hidden = Boolean(node || problem);
  if (!node) return;
  const channel = current();
  $("room").hidden = $("details").hidden = !channel;
  say("empty", !channel && (channels.length > 0 ? "Choose a channel." : "Start a channel with New, or paste an invite into Join."));
  showNode(node, channel);
  showChannels();
  showOrphans();
  updateDialogs(node, channels);
  showPreview(channel, room);
  if (!channel) return;
  showStatus(channel, room.names, !problem);
  showAppointment(channel, show);
  if (channel.owner && channel.fleet && fleets.get(channel.id) !== channel.fleet.key) fleets.set(channel.id, channel.fleet.key);
  const voids = voided(channel.id);
  const forget = (...messages) => {
    dismiss(channel.id, messages);
    show();
  };
  list($("voided"), voids, (message) => voidRow(node.key, message.post, () => forget(message)));
  Object.assign($("discard-voided"), { hidden: voids.length < 2, onclick: () => forget(...voids) });
  const mayWrite = channel.role !== "none" && channel.role !== "reader";
  list($("unsent"), waiting().filter((message) => message.channel === channel.id).map((message) => [message, mayWrite]),
    ([message]) => unsentRow(message, mayWrite, show));
}

function changed() {
  show();
  wake();
}

function sent(message, id) {
  if (id && message.channel === room?.id) room.showSaved(message, id);
  changed();
}

function fail(error) {
  console.debug(error);
  problem = `${explain(error)} What you write is kept, and the page keeps trying.`;
  show();
}

async function refresh() {
  const before = entries;
  const [marks, asked] = [new Map(channels.map(({ id }) => [id, read.get(id)])), Date.now()];
  const overdue = node && setTimeout(fail, OVERDUE_MS, new Error()); // a node in the browser has to be downloaded first
  const [shown, itsNode, its] = await pass().then((shown) => Promise.all([shown, call("GET", "/node", { shown }), call("GET", "/channels", { shown })]))
    .finally(() => clearTimeout(overdue));
  // A failure only makes a count wrong until the next refresh.
  await placeMarks(its.channels, marks, shown).then(() => placeOwn(its.channels)).then(() => sift(its.channels, itsNode.key)).catch(console.debug);
  if (entries !== before) return;
  [node, channels, problem] = [itsNode, its.channels.sort(byName), ""];
  // The two answers are of different moments, and a channel must not be shown as both open and left.
  node.leaving = node.leaving.filter(({ id }) => !channels.some((channel) => channel.id === id));
  strand(channels, asked);
  if (room && (!current() || room.self !== node.key)) {
    room.close();
    room = undefined;
  }
  if (!chosen && channels.length > 0) {
    const last = channels.find(({ id }) => id === (sessionStorage.channel ?? localStorage.channel)) ?? channels[0];
    choose(last, read.get(last.id) !== null && sessionStorage.joining !== last.id);
  }
  show();
  room?.update(current());
  refreshSummaries(channels).catch(console.debug);
  send(node, channels, sent);
}

setInterval(() => {
  if (!document.hidden && !problem && current()) check(current()).catch(console.debug);
}, CHECK_MS);

async function review() {
  if (node && !problem) await Promise.all([requote(channels), requoteRemoval(), judgeWritten(() => channels), findLost(() => channels)]).then(show).catch(console.debug);
  setTimeout(review, REVIEW_MS);
}
review();

startComposer(() => node.key, () => {
  changed();
  room.showEnd();
  if (!problem) send(node, channels, sent);
});
startDialogs(current, (channel) => {
  entries++;
  if (!channels.some(({ id }) => id === channel.id)) channels = [...channels, channel].sort(byName);
  if (node) choose(channel, read.get(channel.id) !== null);
  $("text").focus();
  wake();
}, changed);
startPreview(current, changed, (channel) => {
  if (mentionToCome(channel)) notify('You may have skipped a message that mentions you. "Read the channel at its keepers", above the log, still shows it.');
  forgetSummary(channel.id);
  if (channel.id === room?.id) room.showLatest();
  changed();
});
startMembers(current, () => room, changed);
listen(async (name, data) => {
  if (name !== "ephemeral") return wake();
  const post = decode(data.payload);
  if (data.channel !== room?.id || post.text !== "") return;
  const muted = await isMuted(current(), data.from).catch(() => true);
  if (!muted && data.channel === room?.id) began(data.from, post.name || short(data.from));
});
$("skip").onclick = () => $("text").focus();
$("menu").onclick = () => document.body.classList.toggle("choosing");
$("earlier").onclick = () => room.showEarlier();
$("later").onclick = () => room.showLater();
$("below").onclick = () => room.showLatest();
$("scroller").onscroll = () => room?.scrolled();
const sizes = new ResizeObserver(() => room?.resized());
for (const id of ["scroller", "voided", "unsent"]) sizes.observe($(id));
addEventListener("storage", show);
document.onvisibilitychange = () => wake();

for (;;) {
  const woken = new Promise((resolve) => { wake = resolve; });
  const start = performance.now();
  await refresh().catch(fail);
  // Resting as long as the refresh took keeps many tabs, or many channels, from loading the node.
  await Promise.all([sleep(Math.min(REFRESH_MS, REST_MS + performance.now() - start)), Promise.race([woken, sleep(REFRESH_MS)])]);
}
