# A window with an open dialog held up all other tabs

- **Found by** a tester, which was a model. One window showed `confirm`, and the tab that ran the node was reloaded. All calls hung until the dialog closed.
- **Cause.** The page queued for the leader's lock, and the browser grants a lock to a page whose script a dialog has stopped.
- **Fix.** Each tab starts its worker at once, and the worker queues. It loads the WebAssembly only when its turn comes, and ends itself after a failure. A worker that cannot load is not reported while another tab runs the node.
- **A hang that followed.** At first the worker found the folder, and only the leading tab watched for its deletion. Once, under load, a second tab's send then never ended after an eviction. That was not traced. Its worker may have been starting during the deletion, when calls can hang. Each tab now finds the folder before it opens, and watches it itself.
- **Cost.** Each open tab has an idle worker, and looks for its folder once a second.
- **Tests.** `TestWebTabWithADialogHoldsUpNoOther`, and `cases/browser/tab_with_a_dialog_holds_up_no_other.py`.
