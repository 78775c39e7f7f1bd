# A copy does not notice its original writing in a burst (open)

- **Found by** a model acting as tester, at f83a97a. 366cc61 drops the send too.
- **How it shows.** A phone is set up from the backup of a laptop that keeps writing. It then sends the laptop's text under the laptop's key. That is refused in 6 of 6 runs if the two link, and returns success and posts nothing in 3 of 3 if they cannot (real).
- **Cause.** `noteTwin` takes a message's date for the time at which it was written. A burst's dates count on from its first message, so they seem to precede the phone's start. From the code, a message in a live stream has no date, and shows nothing either.
- **State.** No fix has been tried. That a message is new has to be told from its place in the log, and not from a clock.
- **Test.** The case `burst_hides_running_copy`, which is expected to fail.
