// A worker that removes a folder's files, and empties those that it cannot. A lock that Chromium has leaked keeps a file until
// the browser ends, and only a worker can write past such a lock. internal/store/disk/opfs says when that happens.

interface WorkerFileHandle extends FileSystemFileHandle {
  createSyncAccessHandle(options: { mode: "readwrite-unsafe" }): Promise<{ truncate(size: number): void; flush(): void; close(): void }>;
}

async function empty(file: FileSystemFileHandle): Promise<void> {
  const handle = await (file as WorkerFileHandle).createSyncAccessHandle({ mode: "readwrite-unsafe" });
  handle.truncate(0);
  handle.flush();
  handle.close();
}

async function wipe(directory: FileSystemDirectoryHandle): Promise<void> {
  for (const name of await Array.fromAsync(directory.keys())) await directory.removeEntry(name).catch(() => directory.getFileHandle(name).then(empty));
}

// It answers with the error, or with nothing.
onmessage = ({ data }: MessageEvent<FileSystemDirectoryHandle>) => wipe(data).then(postMessage, postMessage);
