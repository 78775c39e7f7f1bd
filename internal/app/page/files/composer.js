// The composer. It always holds the draft of one channel, which is stored at each keystroke and shared by all tabs.

import { call } from "./api.js";
import { attach } from "./attachments.js";
import { $, isolated, legible, list, nameOf } from "./dom.js";
import { notify, report } from "./errors.js";
import { drafts, unsent } from "./kept.js";
import { mentionedIn } from "./mentions.js";
import { submit } from "./sender.js";
import { TYPING_MS } from "./typing.js";

let draft;
let typedAt = 0;

const touchScreen = matchMedia("(pointer: coarse)"); // its keyboard has no Shift+Enter, so Enter breaks the line
const ownName = () => legible($("name").value);

function show(next) {
  draft = next;
  if ($("text").value !== draft.text) $("text").value = draft.text;
  $("replying").hidden = !draft.answers;
  list($("replying-to"), [draft.quote], isolated);
}

const stored = ({ channel, title }) => drafts.get(channel) ?? { channel, title, text: "", answers: "", quote: "" };

function edit(change) {
  show({ ...draft, ...change, key: crypto.randomUUID() });
  try {
    if (draft.text || draft.answers) drafts.set(draft.channel, draft);
    else drafts.delete(draft.channel);
  } catch (error) {
    report(error);
  }
}

/** Turns the composer to a channel. */
export function compose(channel) {
  // Undo belongs to the element, and must never bring one channel's text to another's people.
  if (draft && draft.channel !== channel.id) $("text").replaceWith($("text").cloneNode());
  show(stored({ channel: channel.id, title: nameOf(channel) }));
}

/** Makes the draft a reply to a message, or without one to none. */
export function answer(message, quote = "") {
  edit({ answers: message?.id ?? "", quote, quoted: message && { post: message.post, author: message.author, under: message.under } });
  $("text").focus();
}

/** Adds a mention of a member to the draft. */
export function mention(text) {
  edit({ text: `${draft.text}${/\S$/.test(draft.text) ? " " : ""}${text} ` });
  $("text").focus();
}

/**
 * Brings a message that was refused, or is void, back into the composer. Several stand in the order in which they were
 * written, before whatever else the user has typed. The draft notes the time and the length of each in `restored`.
 */
export function rewrite(message) {
  const { answers, quote, quoted } = message.answers ? message : draft;
  const restored = draft.text ? draft.restored ?? [] : [];
  const earlier = restored.filter(({ at }) => at <= message.at).reduce((sum, { length }) => sum + length + 1, 0);
  // The user may have edited the earlier ones since, so the message goes after the line on which they now end.
  const lineEnd = `${draft.text}\n`.indexOf("\n", Math.min(earlier - 1, draft.text.length));
  const [before, after] = earlier === 0 ? ["", draft.text] : [draft.text.slice(0, lineEnd), draft.text.slice(lineEnd + 1)];
  const text = [before, message.text, after].filter(Boolean).join("\n");
  edit({ text, answers, quote, quoted, restored: [...restored, { at: message.at, length: message.text.length }] });
  unsent.delete(message.key);
  $("text").focus();
}

/** Tells the others that the user is typing: an ephemeral post with no text. */
function typed() {
  if (Date.now() - typedAt < TYPING_MS / 2) return;
  typedAt = Date.now();
  call("POST", `/channels/${draft.channel}/ephemeral`, { body: JSON.stringify({ name: ownName(), text: "" }) }).catch(() => {});
}

/** Shows the name and the draft as they are stored, since another tab may have changed them. */
export function restore() {
  if ($("name").value !== (localStorage.name ?? "")) $("name").value = localStorage.name ?? "";
  if (draft) show(stored(draft));
}

/** Connects the controls. node returns the node's key, and sent follows each message. */
export function startComposer(node, sent) {
  restore();
  $("name").oninput = () => { localStorage.name = $("name").value; };
  $("cancel-reply").onclick = () => answer();
  $("composer").oninput = () => {
    edit({ text: $("text").value });
    typed();
  };
  $("composer").onkeydown = (event) => {
    if (event.target !== $("text") || event.isComposing) return;
    if (event.key === "Escape") answer();
    if (event.key !== "Enter" || event.shiftKey || touchScreen.matches) return;
    event.preventDefault();
    $("composer").requestSubmit();
  };
  $("composer").onsubmit = (event) => {
    event.preventDefault();
    if ($("text").value !== draft.text) edit({ text: $("text").value });
    if (!draft.text.trim()) return;
    try {
      const { keys, unknown } = mentionedIn(draft.text);
      submit({ ...draft, mentions: keys }, ownName(), node());
      if (unknown.length > 0) notify(`The message does not mention ${unknown.join(" or ")}, since the page cannot tell who that is. Press Mention on one of their messages.`);
      edit({ text: "", answers: "", quote: "", quoted: undefined });
      $("text").focus();
      sent();
    } catch (error) {
      report(error);
    }
  };
  $("attach").onclick = () => $("file").click();
  $("file").onchange = () => {
    const { channel, title, answers, quote, quoted } = draft; // the user may turn to another channel during the upload
    for (const file of [...$("file").files]) {
      attach(file, (text) => {
        submit({ channel, title, text, file: file.name, answers, quote, quoted, key: crypto.randomUUID() }, ownName(), node());
        sent();
      });
    }
    if ($("file").files.length > 0 && !draft.text.trim()) answer();
    $("file").value = "";
  };
  addEventListener("storage", ({ key }) => (key === "name" || key === `draft:${draft?.channel}`) && restore());
  addEventListener("pageshow", ({ persisted }) => persisted && restore()); // it heard nothing while away
}
