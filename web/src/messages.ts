import type { Bytes } from "./protocol.js";

/** A message in a channel's log. */
export interface Message {
  kind: "message";
  /** Store it with what you did, and pass it as `after` to go on exactly from here. It belongs to this node alone. */
  position: string;
  id: string;
  /** The public key that signed it. */
  author: string;
  /** The same for a message and its retries. */
  post: string;
  /** In an owned channel, the grant that it was written under. `POST /verdicts` needs it, with `post` and `author`. */
  under: string | undefined;
  arrived: Date | undefined;
  payload: Bytes;
  /** The payload as UTF-8. */
  text: string;
  /** The node had stopped waiting for it, so earlier messages may answer it. */
  late: boolean;
}

/** A message that has no payload to show. Hide it, or show a placeholder. */
export interface Hidden extends Pick<Message, "position" | "id" | "author" | "post" | "under" | "arrived"> {
  kind: (typeof MARKS)[number];
}

/** A moderator has acted on these members and posts, so check what you show of them. */
export interface Change {
  kind: "change";
  position: string;
  keys: string[];
  posts: string[];
}

export type Entry = Message | Hidden | Change;

/** A message that is neither stored nor repeated, such as "is typing". */
export interface Ephemeral {
  from: string;
  payload: Bytes;
  text: string;
}

const MARKS = ["repeat", "erased", "void", "unsupported"] as const;

/** An entry as the HTTP API gives it. */
export type RawEntry =
  | { position: string; change: { keys: string[] | null; posts: string[] | null } }
  | ({ position: string; id: string; author: string; post: string; under?: string; arrived?: string; payload: string } & { [Mark in Hidden["kind"] | "late"]?: true });

export function contentOf(base64: string): Pick<Message, "payload" | "text"> {
  const payload = Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));
  return { payload, text: new TextDecoder("utf-8", { ignoreBOM: true }).decode(payload) };
}

export function entryOf(raw: RawEntry): Entry {
  if ("change" in raw) return { kind: "change", position: raw.position, keys: raw.change.keys ?? [], posts: raw.change.posts ?? [] };
  const { position, id, author, post, under } = raw;
  const common = { position, id, author, post, under, arrived: raw.arrived ? new Date(raw.arrived) : undefined };
  const mark = MARKS.find((name) => raw[name]);
  return mark ? { kind: mark, ...common } : { kind: "message", ...common, ...contentOf(raw.payload), late: raw.late ?? false };
}
