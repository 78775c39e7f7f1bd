# A second mute had a retried text shown twice

- **Found by** a model that tested [an earlier fix](retry-of-a-void-try.md), on real nodes.
- **How it showed.** A try was void, and its retry was shown. After a later mute the first try stood and was no repeat, so an app that follows changes showed it too.
- **Cause.** A Lower keeps posts, and both tries are one post.
- **Fix.** The Lower also lists a hash of the void try's post and grant. A try with that mark reads as a `Repeat`, and does not count against its retry. No verdict changes, so members of every version agree on those.
- **Tests.** `TestOnlyTheFirstTryThatStandsIsShown`, seen to fail before; case `retries/shown_once_after_second_mute`, whose app now heeds `Repeat` in what it reads again.
- **Cost.** 20 bytes for each such try. Earlier versions neither sign nor heed the mark. A reader that comes later sees the text at the retry's place.
- **Not chosen.** Keeping the try void would split the verdicts. Deciding by the log alone fails when the mute arrives before the retry, since the app has shown the first try by then.
- **Since.** This fix gave [an app that slept](sleeper-gets-replaced-try-twice.md) the text twice.
