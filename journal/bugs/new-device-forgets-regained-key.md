# A new device posts a retry twice, if its folder had regained the key

**Open.**

- **Found by** a model acting as tester, in the last check, and then in 3 of 3 runs of `new_device_forgets_regained_key` (real).
- **How it shows.** A folder forgets a key, and gets its message back from others. A copy of it becomes a new device. A retry there makes a second post.
- **Cause,** by the code. A regained message is filed as a stray. Under an earlier device's tag, `KeyForms.Find` looks only at what the folder saved, and not at strays.
- **Why the one-line fix is wrong.** All that the original writes after the copy is a stray too. If the new device looked at strays, and both sent "ok" under the key "1", the second would be dropped. That turns a rare duplicate into a loss.
- **What it needs.** `NewDevice` must store where each log ended, so that only strays from before that count. That is a new field on disk, and was not built.
