# A newcomer waited for good behind a message that all members had given up

- **Found by** a model acting as tester, and listed as a known issue.
- **How it showed.** An author vanished with a question half sent. Both other members gave it up, wrote ten lines and slept. A newcomer that reached only the keepers got none of the lines, and its `Sync` failed (real).
- **Cause.** A keeper passes a message on a member's word, and that word did not say whether the member had given the message up or had only joined after it. [The second is no reason for a newcomer to go on](newcomer-beside-late-joiner.md), so neither counted.
- **Fix.** A disclaimer has a further bit for a give-up. The keeper stores that as the gap's reason, and raises the search's flag for it as a member would. A newcomer whose neighbours are all keepers then acts as if it had met that member.
- **A wrong guess.** At first the newcomer also waited if any member in the search insisted on the message. That flag stays for as long as a search runs, and a keeper had raised it before it passed the message.
- **Tests.** `TestANewcomerBesideOnlyKeepersGivesUpWhatMembersHaveGivenUp` fails without the fix. The case is `gaps/newcomer_reads_past_what_all_have_given_up`.
- **Cost.** One bit in a deposit, and one kind of entry in `waived`. A hole that keepers passed before the upgrade, or on the word of a member of an earlier release that has no link to them, still makes a newcomer wait.
