# Short wakes on a thin line never caught up

- **Found by** a model that was fixing the other faults of short wakes, by reading bd7c819.
- **How it showed.** With 1 MB to fetch at 0.5 Mbit/s, thirty cold wakes of 3 s brought none of 500 messages, and thirty warm ones 122 (real, one run each).
- **Cause.** Six pages of up to 128 KB shared the line. A page counts only when it is whole, and a sleep ends the calls.
- **Fix.** A member stores that its lowest page took over 750 ms. Its next wake fetches one page at a time, from 4 KB and doubling. Beginning so in every wake would have cost all other catch-ups five round trips. Deposits had the same fault, and have the same cure.
- **Tests.** `TestBriefWakesOnAThinLineAddUp` and `TestBriefWakesOnAThinLineEmptyTheOutbox` fail without the fix. `short_wakes/slow_line_catches_up` passes, warm and cold (real).
- **Cost.** Up to two writes of the settings in a slow catch-up. A line that is only lossy is taken for thin too: 20 messages of 50 KB at 300 ms and 20% loss took 19 to 22 cold wakes of 2 s, in place of 11 to 17 (real, three runs each).
- **Still open.** A wake must be long enough for one message, since part of one is never stored. `short_wakes/long_message_holds_up_no_short_one` shows that.
