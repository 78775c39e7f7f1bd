// The dialogs. One that is about a channel acts on the channel that it was opened for, whatever is open by then.

import { call } from "./api.js";
import { $, isolated, list, nameOf, plural, say } from "./dom.js";
import { explain, report } from "./errors.js";
import { waiting } from "./sender.js";

const CHANNEL_DIALOGS = ["invite-dialog", "leave-dialog", "give-up-dialog"];
let subject; // the channel of the dialog that is open
let createKey; // the same until the form changes, so that a second click or a retry creates nothing more

const post = (path, body, headers) => call("POST", path, { body: JSON.stringify(body), headers });

/** Makes a dialog's form run action, one at a time, and show its error in place. done gets its result. */
function onSubmit(id, action, done) {
  const form = $(id).querySelector("form");
  const [output, submit] = [form.querySelector("output"), form.querySelector(".primary")];
  form.querySelector("[data-closes]").onclick = () => $(id).close();
  form.addEventListener("input", () => { output.value = ""; });
  $(id).onclose = () => { output.value = ""; };
  form.onsubmit = async (event) => {
    event.preventDefault();
    submit.disabled = true;
    try {
      const result = await action(form.elements);
      $(id).close();
      form.reset();
      done(result);
    } catch (error) {
      output.value = explain(error);
    } finally {
      submit.disabled = false;
    }
  };
}

/** Keeps an open dialog true to its channel, and closes it if the node has left that. */
export function updateDialogs(channels) {
  subject = channels.find(({ id }) => id === subject?.id);
  if (!subject) return CHANNEL_DIALOGS.forEach((id) => $(id).close());
  for (const name of document.querySelectorAll("dialog .subject")) list(name, [nameOf(subject)], isolated);
  const unsaved = waiting().filter(({ channel }) => channel === subject.id).length;
  say("leave-outbox", subject.outbox === 0 ? "All that you have sent is confirmed."
    : `Not yet confirmed: ${plural(subject.outbox, "message")} of yours. The node goes on sending until others have them.`);
  say("leave-unsent", unsaved > 0 && `Not yet saved by the node, and so not sent: ${plural(unsaved, "message")}.`);
  $("leave-discard").hidden = subject.outbox === 0;
  say("give-up-count", plural(subject.missing.length, "missing message"));
}

function open(id, channel) {
  subject = channel;
  updateDialogs([channel]);
  $(id).querySelector("form").reset();
  $(id).showModal();
}

/** Connects the dialogs. current returns the open channel, entered gets one that was made or joined, and changed follows the rest. */
export function startDialogs(current, entered, changed) {
  $("create-dialog").oninput = () => { createKey = crypto.randomUUID(); };
  onSubmit("create-dialog", ({ title, introducers }) => post("/channels",
    { name: title.value, introducers: introducers.value.split(/[\s,]+/).filter(Boolean) }, { "Idempotency-Key": createKey ??= crypto.randomUUID() }), entered);
  onSubmit("join-dialog", ({ invite, fromNow }) => post("/join", { invite: invite.value, from_now: fromNow.checked }), entered);
  onSubmit("invite-dialog", () => navigator.clipboard.writeText($("invite-text").value), changed);
  onSubmit("leave-dialog", ({ discard }) => call("DELETE", `/channels/${subject.id}${discard.checked ? "?discard=true" : ""}`), changed);
  onSubmit("give-up-dialog", () => call("POST", `/channels/${subject.id}/give-up`), changed);

  $("create").onclick = () => $("create-dialog").showModal();
  $("join").onclick = () => $("join-dialog").showModal();
  $("leave").onclick = () => open("leave-dialog", current());
  $("give-up").onclick = () => open("give-up-dialog", current());
  $("invite").onclick = () => {
    const channel = current();
    call("GET", `/channels/${channel.id}/invite`).then(({ invite }) => {
      if (document.querySelector("dialog[open]")) return;
      open("invite-dialog", channel);
      $("invite-text").value = invite;
      $("invite-text").select();
    }, report);
  };
}
