// @ts-check
// Has the node test that the open channel is up to date. In a quiet channel it takes over a minute to miss a member, unless it
// has asked that member something, and beside a member it does not say whether the keepers answer.

import { call } from "./api.js";

const KEEPERS_SECONDS = 3;
const SILENT_AFTER = 2; // checks in a row

/** @type {Map<string, number>} by channel, how many checks in a row the keepers have not answered */
const unanswered = new Map();

/** @type {(channel: {id: string}) => boolean} */
export const keepersSilent = ({ id }) => (unanswered.get(id) ?? 0) >= SILENT_AFTER;

/** @param {{id: string, synced: boolean, catching_up: boolean, fleet?: {error: string}}} channel */
export async function check({ id, synced, catching_up: catchingUp, fleet }) {
  if (!fleet || fleet.error || catchingUp) {
    unanswered.delete(id);
  } else if (synced || unanswered.has(id)) {
    try {
      await call("POST", `/channels/${id}/sync?by=keepers&wait=${KEEPERS_SECONDS}`);
      unanswered.delete(id);
      return;
    } catch (error) {
      if (/** @type {{code: unknown}} */ (error).code === "not_synced") unanswered.set(id, (unanswered.get(id) ?? 0) + 1);
    }
  }
  if (synced) await call("POST", `/channels/${id}/sync?wait=1`);
}
