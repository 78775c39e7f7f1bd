# `skein chat` hung in a restored folder, deaf to Ctrl-C

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** After one line, nothing read the raw terminal any more. A pipe with `--wait 2s --give-up` never ended (real).
- **Cause.** `ErrBusy` was retried without end, and a recovery is `ErrBusy`.
- **Fix.** A person is told after one attempt. A pipe waits for `--wait`, and then gives the recovery up if it has `--give-up`, or else stops at that line.
- **Tests.** `TestChatEndsWhileItsFolderRecovers`; case `chat/can_quit_while_recovering`.
- **Cost.** A person must type a refused line again.
