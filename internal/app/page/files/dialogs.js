// The dialogs. One that is about a channel acts on the channel that it was opened for, whatever is open by then.
// Closing one ends its request, so that a slow answer never moves the user to another channel or takes the focus.

import { call } from "./api.js";
import { $, isolated, legible, list, nameOf, plural, say } from "./dom.js";
import { explain, notify, report } from "./errors.js";
import { waiting } from "./sender.js";
import { voided } from "./voided.js";

/** The open dialog: {id, subject, abort, asked}. asked is true while the node has a request whose outcome is unknown. */
let shown;
let createKey; // the same until the form changes, so that a second click or a retry creates nothing more

/** Opens a dialog in place of any other. subject is the channel that it is about, if any. */
export function open(id, subject) {
  close();
  shown = { id, subject, abort: new AbortController(), asked: false };
  if (subject) {
    $(id).querySelector("form").reset();
    describe(subject);
  }
  $(id).querySelector("output").value = "";
  $(id).querySelector(".primary").disabled = false;
  $(id).showModal();
}

function close() {
  if (!shown) return;
  const { id, abort } = shown;
  shown = undefined;
  abort.abort();
  $(id).close();
}

function cancel() {
  if (shown?.asked) notify("It was too late to cancel: the node had the request, and may have carried it out.");
  close();
}

// A moderator's call may sync for 15 s and then wait 10 s for keepers. Only one dialog is open, so it may hold a connection.
const ASK_MS = 45_000;

/** Makes a request for the open dialog. It is not sent if that closes before the node has shown that it is running. */
export function ask(method, path, body, headers) {
  const dialog = shown;
  return call(method, path, { body: JSON.stringify(body), headers, timeout: ASK_MS, signal: dialog.abort.signal, sending: () => { dialog.asked = true; } });
}

/** Runs task for the open dialog, and shows its error in place. Its button is off meanwhile, so one runs at a time. */
export async function attempt(task) {
  const dialog = shown;
  const submit = $(dialog.id).querySelector(".primary");
  submit.disabled = true;
  try {
    await task(dialog.abort.signal);
  } catch (error) {
    if (typeof error.code === "string") dialog.asked = false; // the node refused
    if (shown === dialog) $(dialog.id).querySelector("output").value = explain(error);
  }
  if (shown === dialog) submit.disabled = false;
}

/** Makes a dialog's form run action. done gets its result, unless the dialog has closed by then. */
export function onSubmit(id, action, done) {
  const form = $(id).querySelector("form");
  form.querySelector("[data-closes]").onclick = $(id).oncancel = cancel;
  $(id).onclose = () => shown?.id === id && !$(id).open && cancel(); // a browser may close it with no cancel event
  form.oninput = () => { form.querySelector("output").value = ""; };
  form.onsubmit = (event) => {
    event.preventDefault();
    if (shown?.id !== id || form.querySelector(".primary").disabled) return;
    attempt(async (signal) => {
      const result = await action(form.elements, shown.subject?.id);
      if (signal.aborted) return;
      close();
      form.reset();
      done(result);
    });
  };
}

function describe(subject) {
  for (const name of document.querySelectorAll("dialog .subject")) list(name, [nameOf(subject)], isolated);
  if (shown.id === "give-up-dialog") {
    const { missing, recovering } = subject;
    say("give-up-count", recovering && missing.length === 0 ? "your earlier messages" : plural(missing.length, "missing message"));
    say("give-up-sending", recovering && missing.length === 0 && "Sending then goes on, and what you write may come before them.");
  }
  if (shown.id !== "leave-dialog") return;
  const unsaved = waiting().filter(({ channel }) => channel === subject.id).length;
  const voids = voided(subject.id).length;
  say("leave-void", voids > 0 && `Not sent, or withdrawn, because of a mute or ban: ${plural(voids, "message")}. Leaving deletes the text.`);
  say("leave-outbox", subject.outbox === 0 ? voids === 0 && "All that you have sent is confirmed."
    : `Not yet confirmed: ${plural(subject.outbox, "message")} of yours. The node goes on sending until others have them.`);
  say("leave-unsent", unsaved > 0 && `Not yet saved by the node, and so not sent: ${plural(unsaved, "message")}.`);
  $("leave-discard").hidden = subject.outbox === 0;
  $("leave-discard").control.checked &&= subject.outbox > 0; // unseen, it would still delete the last copy of the history
}

/** Keeps the open dialog true to its channel, and closes it once the channel is no longer as the dialog says. */
export function updateDialogs(node, channels) {
  if (!shown?.subject) return;
  const subjects = shown.id === "discard-dialog" ? [...node.leaving, ...node.set_aside] : channels;
  const subject = subjects.find(({ id }) => id === shown.subject.id);
  const settled = shown.id === "give-up-dialog" && subject?.missing.length === 0 && !subject.recovering;
  if (subject && !settled) describe(subject);
  else close();
}

/** Offers to delete a channel that the node is leaving or has set aside. */
export const offerDiscard = (channel) => open("discard-dialog", channel);

function showInvite(fetch) {
  $("invite-text").value = "";
  say("invite-right", "…");
  attempt(async (signal) => {
    const { invite, role, unchecked } = await fetch(shown.subject.id, signal);
    const condition = unchecked ? ", unless the owner has demoted you. Nobody is in reach to confirm that you are still a moderator" : "";
    say("invite-right", `Whoever has this can ${role === "reader" ? "read" : "read and write"} the channel${condition}.`);
    $("invite-text").value = invite;
    $("invite-text").select();
  }).then(() => { $("invite-dialog").querySelector(".primary").disabled = !$("invite-text").value; });
}

/** Makes a new invite. If the node cannot check that it is still a moderator, it makes one all the same, marked as unchecked. */
function makeInvite(id, role, signal) {
  const request = (partial) => call("POST", `/channels/${id}/invites`, { body: JSON.stringify({ role, partial }), timeout: ASK_MS, signal });
  return request(false).catch(async (error) => {
    if (error.code !== "partial") throw error;
    return { ...await request(true), unchecked: true };
  });
}

/** Connects the dialogs. current returns the open channel, entered gets one that was made or joined, and changed follows the rest. */
export function startDialogs(current, entered, changed) {
  const { title, owned, ownerKey } = $("create-dialog").querySelector("form").elements;
  title.oninput = () => title.setCustomValidity(legible(title.value) ? "" : "Give the channel a name.");
  owned.oninput = () => {
    $("owner-key").hidden = !owned.checked;
    say("copy-owner-key", "Copy the key");
    ownerKey.value ||= Array.from(crypto.getRandomValues(new Uint8Array(32)), (byte) => byte.toString(16).padStart(2, "0")).join("");
  };
  $("copy-owner-key").onclick = () => navigator.clipboard.writeText(ownerKey.value).then(() => say("copy-owner-key", "Copied"), report);
  title.form.onreset = () => { $("owner-key").hidden = true; };
  $("create-dialog").oninput = () => { createKey = crypto.randomUUID(); };
  onSubmit("create-dialog", ({ introducers }) => ask("POST", "/channels",
    { name: legible(title.value), introducers: introducers.value.split(/[\s,]+/).filter(Boolean), owner_key: owned.checked ? ownerKey.value : undefined },
    { "Idempotency-Key": createKey ??= crypto.randomUUID() }), entered);
  onSubmit("join-dialog", ({ invite, fromNow }) => ask("POST", "/join", { invite: invite.value, from_now: fromNow.checked }), entered);
  onSubmit("invite-dialog", () => navigator.clipboard.writeText($("invite-text").value), changed);
  onSubmit("leave-dialog", ({ discard }, id) => ask("DELETE", `/channels/${id}?discard=${discard.checked}`), changed);
  onSubmit("discard-dialog", (_, id) => ask("DELETE", `/channels/${id}?discard=true`), changed);
  onSubmit("give-up-dialog", (_, id) => ask("POST", `/channels/${id}/give-up`), changed);

  $("create").onclick = () => open("create-dialog");
  $("join").onclick = () => open("join-dialog");
  $("leave").onclick = () => open("leave-dialog", current());
  $("give-up").onclick = () => open("give-up-dialog", current());
  $("invite").onclick = () => {
    open("invite-dialog", current());
    showInvite((id, signal) => call("GET", `/channels/${id}/invite`, { signal }));
  };
  for (const role of ["writer", "reader"]) {
    $(`invite-${role}`).onclick = () => showInvite((id, signal) => makeInvite(id, role, signal));
  }
}
