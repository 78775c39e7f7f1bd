// A node's folder in the origin private file system. The browser may delete it at any time, and a handle then finds whichever
// folder next has its name. So a folder is known by its marker, an empty file with a random name.

import { SkeinError } from "./errors.js";
import { namesOf } from "./protocol.js";

const MARKER_PREFIX = "id-";

export interface Folder {
  directory: FileSystemDirectoryHandle;
  marker: string;
}

/** Makes the folder if need be. */
export async function makeFolder(name: string): Promise<Folder> {
  const directory = await (await navigator.storage.getDirectory()).getDirectoryHandle(namesOf(name).directory, { create: true });
  return { directory, marker: await markerOf(directory) };
}

async function markerOf(directory: FileSystemDirectoryHandle): Promise<string> {
  const names = await Array.fromAsync(directory.keys());
  const marker = names.find((name) => name.startsWith(MARKER_PREFIX));
  if (marker) return marker;
  try {
    return (await directory.getFileHandle(MARKER_PREFIX + crypto.randomUUID(), { create: true })).name;
  } catch (error) {
    if (names.includes("table-a")) return "table-a"; // a folder of an earlier release must open on a full quota too
    throw error;
  }
}

/** On a full disk Chromium says "not found" of files that exist, but fails to list them. So only a listing shows that one is absent. */
export async function lacks(directory: FileSystemDirectoryHandle, name: string): Promise<boolean> {
  return !(await Array.fromAsync(directory.keys())).includes(name);
}

/** Reports whether the folder has been deleted, and rejects if the browser cannot tell. */
export async function isDeleted({ directory, marker }: Folder): Promise<boolean> {
  try {
    await directory.getFileHandle(marker);
    return false;
  } catch {
    return (await lacks(await navigator.storage.getDirectory(), directory.name)) || lacks(directory, marker);
  }
}

/** Gives the code for an error of the browser's storage. A full disk shows under many names, and differs between browsers. */
export function storageError(error: unknown): SkeinError {
  if (error instanceof DOMException && error.name === "SecurityError") {
    return new SkeinError("unsupported", `the browser lets this page store no data, as in a private window or with cookies blocked: ${error.message}`);
  }
  return new SkeinError("full", `the browser's storage cannot be used, probably since its quota or the disk is full: ${String(error)}`);
}

export const failInStorage = (error: unknown): Promise<never> => Promise.reject(storageError(error));
