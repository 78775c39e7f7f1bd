export type { Abortable } from "./api.js";
export type { Channel, ChannelStatus, PageOptions, Payload, SendOptions, Sent } from "./channel.js";
export { type ErrorCode, SkeinError } from "./errors.js";
export type { Change, Entry, Ephemeral, Hidden, Message } from "./messages.js";
export { type ChannelOptions, destroy, type FileOptions, type NodeStatus, open, type OpenOptions, type SkeinNode } from "./node.js";
