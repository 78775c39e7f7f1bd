# A keeper that was listed under its host's second address never became ready

A keeper listens on a wildcard by default, and called its siblings from whichever address the system chose. Siblings heed a new run of a keeper only
at its listed address. So keepers that were listed under a second address, such as a floating one, waited for each other for good, and every `Sync` by keepers failed.
aa13b6f9 has the same fault.

A keeper now sends from its listed address if its host has that, as a member does with `--advertise`.

Test: `cases/promises/fronts_tickets_and_addresses.py`, which also has a keeper behind a NAT.
