# Two clients on one folder spoiled a download

**Seen.** Two `files.Client`s shared a `Dir`, as an app and its background worker do. The second began to download a file to a path while the first was halfway.
The first returned nil, and the path had the right length and 2 MiB of zeros. Also, `New` made another client's `Put` fail.

**Cause.** A client's locks were in its own memory. The second download truncated `PATH.skein-partial`, which the first then renamed. `New` took every scratch file for a dead process's.

**Fix.** The locks are lock files in `Dir`, and `New` deletes only what it can lock. They are not beside the destination, since a phone's shared storage may have no `flock`.
Two downloads to one path through different folders are still not kept apart, and the manual says so.

**Test.** `TestWithS3/two_clients_on_one_folder`.

**Through two folders.** The locks are in the folder, so two clients with different folders still shared the partial file. Its name now includes a hash of the folder. `TestWithS3/two_folders_and_one_path` shows it.
A symbolic link gave one destination two names, and so two locks. The hash therefore covers the file too (`two_names_of_one_path`).
