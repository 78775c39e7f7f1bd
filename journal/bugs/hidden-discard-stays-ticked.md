# The page's Leave dialog kept a choice that it had hidden

- **Found by** a model acting as tester, from the code. The test then showed it.
- **How it showed.** A user ticks "Discard them instead" for unconfirmed messages. They are confirmed while the dialog is open, so the box is hidden. Leaving then still discarded, with no wait for a member to take the history.
- **Cause.** Hiding the box left it ticked.
- **Fix.** It is unticked when it is hidden. That costs nothing.
- **Test.** `TestDiscardIsNotChosenOnceItIsHidden` failed without the fix.
