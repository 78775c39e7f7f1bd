# The manual did not say that a logout must end pushes

- **Found by** a tester, which was a model, by reading.
- **Cause.** `destroy` deletes a closed folder and sends nothing. The keepers keep its subscriptions for up to 90 days, and the page for browsers did not mention that.
- **Fix.** Only the manual has changed. The app makes the browser's subscription, and so it must end it. `destroy` does not, since all folders of a site share that subscription, and it may serve the app's other pushes too.
- **Test.** None.
