# A copy that once ran beside its original spoils retries after later restores (open)

- **Found by** a model acting as tester, on real nodes.
- **How it shows.** A backup runs on a second machine for 8 s, writes nothing and leaves. The original later leaves, joins again, is backed up, sends, and is restored once. The retry is refused. A move to a new phone while the old one still runs does the same. At 366cc61 it returned the first ID.
- **Cause,** from the code. It came with a93cce3. `noteBranch` moves `Branch` to a new mark only while a namesake is linked, and nothing clears it. So each own stamp under a later mark is judged doubtful. Remembering the marks that the folder draws itself is the first thing to try.
- **State.** No fix has been tried.
- **Test.** The case `past_trial_spoils_retry`, which is expected to fail. Its control passes.
