// An owned channel's members and invites, and what a moderator can do about them and their messages.

import { call } from "./api.js";
import { ask, attempt, onSubmit, open } from "./dialogs.js";
import { $, avatar, button, element, isolated, list, say, short, sleep } from "./dom.js";
import { fleets } from "./kept.js";
import { removalOf } from "./quotes.js";

const PAGE = 200; // members fetched at a time
const LIST_MS = 1000; // how often an open list is fetched again

let current; // returns the open channel
let room; // returns its Room, which has the node's key and the names that keys have used
let pages; // how many pages of members the user has asked for
let target; // the key or the message that the open dialog acts on

const FLEET = "Fleet of keepers";

const isFleet = (key) => key === fleets.get(current().id);

const fieldsOf = (id) => $(id).querySelector("form").elements;

/** Opens a dialog about a member, an invite or a post. */
function offer(id, about, label) {
  open(id, current());
  target = about;
  list($(id).querySelector(".target"), [label], isolated);
  $(id).querySelector(".partial")?.toggleAttribute("hidden", true);
}

/** Offers to change a key's role, and starts at that one. With "" the user must choose. */
export function offerRole(key, role, name = isFleet(key) ? FLEET : room().names.get(key)) {
  offer("role-dialog", key, `${name ?? ""} ${short(key)}`.trim());
  fieldsOf("role-dialog").role.value = role;
  showRoleChoices();
}

/** Offers to redact a message's post. */
export const offerRemoval = (message, quote) => offer("remove-dialog", message, quote);

/** Takes the quotation out of that dialog once another moderator has removed or hidden the message. */
export async function requoteRemoval() {
  if (!$("remove-dialog").open) return;
  const asked = target;
  const removal = await removalOf(current().id, asked);
  if (asked === target && removal) list($("remove-dialog").querySelector(".target"), [removal.text], isolated);
}

function showRoleChoices() {
  const { role, redact, partial } = fieldsOf("role-dialog");
  $("fleet-warning").hidden = role.value !== "none" || !isFleet(target);
  redact.parentElement.hidden = role.value !== "none";
  redact.checked &&= role.value === "none"; // unseen, it would still erase
  partial.parentElement.hidden ||= redact.checked; // the node cannot erase what it lacks, whatever the user overrides
  partial.checked &&= !redact.checked;
}

/** Makes a request that a node may refuse because it knows too little, and then offers to make it all the same. */
const lower = (id, ...request) => ask(...request).catch((error) => {
  if (error.code === "partial") $(id).querySelector(".partial").hidden = Boolean(fieldsOf(id).redact?.checked);
  throw error;
});

/** Draws a line of a list. Only the page writes its note, so no name can imitate that. */
const entry = ({ key, role, note }, name, ...actions) => Object.assign(element("div", "member", avatar(key, name), element("bdi", "who", name ?? ""),
  element("span", "key", short(key)), ...(note ? [element("span", "badge", note)] : []), element("span", "role", role === "none" ? "banned" : role),
  ...actions), { title: key });

/** Adds what the page knows of a member: its latest name, and whether it is the user or the fleet. */
function named(member) {
  const { self, names } = room();
  if (isFleet(member.key)) return { ...member, name: FLEET, note: "stores messages" };
  if (member.key === self) return { ...member, name: names.get(self) ?? localStorage.name, note: "you" };
  return { ...member, name: names.get(member.key) };
}

const drawMembers = (members) => list($("member-list"), members.map(named), (member) =>
  entry(member, member.name, button("", () => offerRole(member.key, member.role), "Change…")));

/** Returns the first pages of a channel's members, or with that filter of its banned keys. */
async function fetchMembers(id, signal, filter = "") {
  const members = [];
  for (let page = 0; page < pages && members.length === page * PAGE; page++) {
    members.push(...(await call("GET", `/channels/${id}/members?limit=${PAGE}&after=${members.at(-1)?.key ?? ""}${filter}`, { signal })).members);
  }
  return members;
}

/** Shows the members and the invites, and returns the members. */
async function showMembers(signal) {
  const { id, records_synced } = current();
  const [members, banned, { invites }] = await Promise.all([
    fetchMembers(id, signal), fetchMembers(id, signal, "&banned=true"), call("GET", `/channels/${id}/invites`, { signal }),
  ]);
  say("members-partial", !records_synced && "This node may not know of all of them yet.");
  drawMembers([...members, ...banned]);
  $("more-members").hidden = Math.max(members.length, banned.length) < pages * PAGE;
  list($("invite-list"), invites, (invite) =>
    entry(invite, "Invite", button("moderate", () => offer("revoke-dialog", invite.key, short(invite.key)), "Revoke…")));
  return [...members, ...banned];
}

/** Keeps the lists true until their dialog closes. The banner tells of a node that does not answer. */
async function followMembers(members, signal) {
  while (!signal.aborted) {
    await searchNames(members, signal).catch(console.debug);
    await sleep(LIST_MS);
    members = await showMembers(signal).catch(() => members);
  }
}

/** Looks through the log for the members' latest names, since the window may have no message of theirs. */
async function searchNames(members, signal) {
  const keys = members.map(({ key }) => key).filter((key) => !isFleet(key));
  const until = performance.now() + LIST_MS;
  for await (const _ of room().names.search(keys, signal)) if (performance.now() > until) break;
  if (keys.length > 0) drawMembers(members);
}

/** Connects the dialogs. changed follows each action. */
export function startMembers(channel, openRoom, changed) {
  [current, room] = [channel, openRoom];
  $("role-dialog").oninput = showRoleChoices;
  onSubmit("members-dialog", () => {}, changed);
  onSubmit("remove-dialog", ({ ownerKey }, id) => ask("POST", `/channels/${id}/redactions`, { posts: [target.post], owner_key: ownerKey.value }), changed);
  onSubmit("revoke-dialog", ({ partial, ownerKey }, id) => lower("revoke-dialog", "POST", `/channels/${id}/invites/${target}/revoke`,
    { partial: partial.checked, owner_key: ownerKey.value }), changed);
  onSubmit("role-dialog", ({ role, redact, partial, ownerKey }, id) => lower("role-dialog", "PUT", `/channels/${id}/members/${target}`,
    { role: role.value, redact: redact.checked, keep: partial.checked ? [] : undefined, owner_key: ownerKey.value }), changed);
  const { key } = fieldsOf("members-dialog");
  $("other-key").onclick = () => {
    key.value = key.value.trim().toLowerCase();
    if (key.value && key.reportValidity()) offerRole(key.value, "");
  };
  key.onkeydown = (event) => {
    if (event.key !== "Enter") return;
    event.preventDefault(); // the form's own button closes the dialog
    $("other-key").click();
  };

  $("more-members").onclick = () => {
    pages++;
    attempt(showMembers);
  };
  $("members").onclick = () => {
    open("members-dialog", current());
    pages = 1;
    for (const id of ["member-list", "invite-list"]) list($(id), [], String);
    attempt(async (signal) => {
      let members = [];
      try {
        members = await showMembers(signal);
      } finally {
        followMembers(members, signal);
      }
    });
  };
}
