// The list of channels, the dialogs and the composer.

import { call } from "./api.js";
import { $, element, report, short } from "./dom.js";
import { Room } from "./room.js";
import { stateOf } from "./status.js";

const REFRESH_MS = 2000;
let room;
let listed;

async function refresh(wanted) {
  const [{ key }, { channels }] = await Promise.all([call("GET", "/node"), call("GET", "/channels")]);
  if (!$("problem").dataset.code) report(null);
  const chosen = channels.find(({ id }) => id === (wanted ?? room?.id ?? localStorage.channel)) ?? channels[0];
  if (chosen?.id !== room?.id || key !== room?.self) {
    room?.close();
    $("room").hidden = $("details").hidden = !chosen;
    room = chosen && new Room(chosen.id, key);
    localStorage.channel = chosen?.id;
  }
  $("empty").hidden = Boolean(chosen);

  const rows = channels.map((c) => [c.id, c.name || short(c.id), stateOf(c)[0], c === chosen]);
  if (listed === JSON.stringify(rows)) return; // redrawing would take the keyboard's focus away
  listed = JSON.stringify(rows);
  $("channels").replaceChildren(...rows.map(([id, name, state, current]) => {
    const button = element("button", state, name);
    button.ariaCurrent = current;
    button.onclick = () => refresh(id).catch(report);
    return button;
  }));
}

/** Makes a dialog's form run action, and show its error in place. */
function onSubmit(dialog, action) {
  const form = $(dialog).querySelector("form");
  form.querySelector("[data-closes]").onclick = () => $(dialog).close();
  form.onsubmit = async (event) => {
    event.preventDefault();
    try {
      const channel = await action(form.elements);
      $(dialog).close();
      form.reset();
      await refresh(channel?.id);
    } catch (error) {
      form.querySelector("output").value = error.message;
    }
  };
}

const post = (path, body) => call("POST", path, { body: JSON.stringify(body) });

onSubmit("create-dialog", ({ title, introducers }) =>
  post("/channels", { name: title.value, introducers: introducers.value.split(/[\s,]+/).filter(Boolean) }));
onSubmit("join-dialog", ({ invite, fromNow }) => post("/join", { invite: invite.value, from_now: fromNow.checked }));
onSubmit("invite-dialog", () => navigator.clipboard.writeText($("invite-text").value));
onSubmit("leave-dialog", () => call("DELETE", room.path));

for (const button of document.querySelectorAll("[data-opens]")) button.onclick = () => $(button.dataset.opens).showModal();

$("invite").onclick = () => call("GET", `${room.path}/invite`).then(({ invite }) => {
  $("invite-text").value = invite;
  $("invite-dialog").showModal();
  $("invite-text").select();
}, report);

$("name").value = localStorage.name ?? "";
$("name").oninput = () => { localStorage.name = $("name").value; };
$("earlier").onclick = () => room.showEarlier().catch(report);
$("cancel-reply").onclick = () => room.reply("");
$("scroller").onscroll = () => room?.scrolled();
$("text").oninput = () => room.typed($("name").value);
$("text").onkeydown = (event) => {
  if (event.key === "Escape") room.reply("");
  if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
  event.preventDefault();
  $("composer").requestSubmit();
};
$("composer").onsubmit = async (event) => {
  event.preventDefault();
  const text = $("text").value;
  if (!text.trim()) return;
  $("text").value = "";
  try {
    await room.send($("name").value, text);
    report(null);
  } catch (error) {
    $("text").value = [text, $("text").value].filter(Boolean).join("\n");
    report({ code: "unsent", message: `Not sent, so try again: ${error.message}` });
  }
};

for (;;) {
  await refresh().catch(report);
  await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
}
