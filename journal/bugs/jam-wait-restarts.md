# On a jammed line, a member with short runs never reported its gap

- **Found by** a model that read the code.
- **How it showed.** In runs of 8 s with a jammed link, nothing was reported after 3 minutes online (scripted). We did not try it on real nodes.
- **Cause.** A jam puts a gap's first search off by 10 s, and that wait began again at each start.
- **Fix.** It counts as time for which the search was hindered, which is stored.
- **Test.** `TestAJamPutsASearchOffOnceHoweverShortTheRuns`. Its first version passed without the fix, since its member opened the gap a minute before it had a link.
- **Cost.** Those 10 s also count towards the 60 s after which a search that gets nowhere is reported.
