# A member whose ban had been lifted was still told that the keepers refuse it

**What happened.** A moderator banned Sam, and then let him back in. Sam's node showed his new role, and he sent a message. `WaitKept` failed at once with "not admitted", although the keepers kept the message a moment later.
Nothing was lost. `cases/redaction/stale_purge_bans_or_fails.py` met this in 4 of 10 runs. The last release passed that case 3 times of 3.

**The cause.** A phone remembers each keeper's last answer until it asks again, and a phone that is refused asks ever more rarely, down to every 10 s. If a neighbour brought the new record first, the old refusal stood until the next question.

**The fix.** When its records change, a phone forgets the answers which said that it is barred, and asks those keepers again at once. The case then passed 10 times of 10. It is the only test of this fix, and nobody but its author has checked it.
