# Open: a banned member can leave a false notice at an introducer

- **Found by** reading, when [notices](../notices.md) were designed. In an owned channel with no keepers, each `Sync` then takes 10 s and says `nobody`, unless every member answers.
- **Cause.** A notice is sealed with the link secret, which a banned member keeps.
- **The attempt** ([the patch](../patches/signed-notices.patch)) signs each notice, and heeds only keys that have a role. It ends the false notice. But a reader that was cut off does not know a newcomer's key either.
  It then ignores that newcomer's notice, and its `Sync` says `neighbours` without a confirmed message (simulated). That trades a delay for a wrong answer, and halves the notices that a packet holds.
- **To heed unknown keys** gains nothing, since a changed client signs with a fresh one. To send the key's join along gains nothing while the invite stands, since the banned member holds the invite and can sign a join.
  It would help once the invite is revoked, at one or two notices a packet. That was not built.
- **Tests.** `TestABannedMembersNoticeDelaysNoSync` is expected to fail. `TestTheNoticeOfANewcomerWhomNobodyElseKnowsCounts` is the one that the patch breaks.
