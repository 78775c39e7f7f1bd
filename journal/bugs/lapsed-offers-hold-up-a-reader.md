# A reader waited in turn for helpers that no longer expected it

- **Found by** tracing the last phone to catch up in `TestAJamEndsWithItsLoadInAChannelWithKeepers`. All figures are simulated.
- **How it showed.** A phone got nothing for over 20 s, although the network and its keepers were idle by then.
- **Cause.** A helper answers a caller only for 5 s after its offer. The reader kept offers for as long as it read slices. It gave its first slice to one such helper after another, and each took about 5 s to time out.
- **Fix.** The reader forgets a helper that it has not called within those 5 s. Over six seeds the jam settled 47 to 65 s after its load, with a median of 50. Before, it took 51 to 67 s, with a median of 62.
- **Test.** `TestAHelperThatWasNotCalledInTimeIsForgotten` checks the new rule alone, so it could not run before.
