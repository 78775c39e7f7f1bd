# A window with an open dialog held up all other tabs

- **Found by** a tester, which was a model. One window showed `confirm`, and the tab that ran the node was reloaded. All calls hung until the dialog closed.
- **Cause.** The page queued for the leader's lock, and the browser grants a lock to a page whose script a dialog has stopped.
- **Fix.** Each tab starts its worker at once, and the worker queues. It loads the WebAssembly only when its turn comes, and ends itself after a failure. A worker that cannot load is not reported while another tab runs the node.
- **Cost.** Each open tab has an idle worker.
- **Tests.** `TestWebTabWithADialogHoldsUpNoOther`, and `cases/browser/tab_with_a_dialog_holds_up_no_other.py`.
