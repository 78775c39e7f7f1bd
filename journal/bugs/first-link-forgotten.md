# A crash made all forget a newcomer, so no leaver waited for it

- **Found by** drawn seed 86001787, as 1 of 3,000.
- **How it showed** (simulated). A newcomer linked to four members, which were all killed within 1.1 s. It then slept while all the others left, and they deleted the last copies of 73 messages.
- **Wrong guess.** An heir that was leaving itself, or one from now. Every hand-over was right: the newcomer was on nobody's roll.
- **Cause.** The roll was stored only with the settings, as a chore: four commits, of which the third counts. Each new name began the four again, so a run of
  joins put the write off for as long as it lasted. Meanwhile the member answered the newcomer's `Sync`. That broke "disk first".
- **Fix.** A new name goes into the note `ID.roll`, which shares the journal's sync in the next commit. A member answers a new neighbour's `Sync` only after that commit.
- **What lost.** Writing the settings at once needs no new file. But it takes seven syncs in turn, which every send and read would wait for at each first link,
  and on the seed's disk it would still have left 0.85 s in which to forget (arithmetic).
- **Tests.** Seen to fail before: `TestAMemberWhoseSyncHasReturnedIsNotForgottenInACrash`, `TestAFirstLinkIsOnDiskAfterOneCommit`.
- **Cost.** A commit at each of a folder's first 47 links. A first `Sync` waits for up to two of its neighbour's syncs.
- **What is left.** A newcomer that has never been synced can be forgotten, if all its neighbours crash within a commit of the link. So can one whose
  neighbours' disks all fail or hang for 3 s, if they crash before a write succeeds. They answer it all the same, or one bad disk would block its `Sync`.
