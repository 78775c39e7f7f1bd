# A cut invite was passed over for a quoted one to another channel

- **Found by** a model acting as tester, at 62545ba5. bd7c819 does it too.
- **How it showed** (real). A mail had an invite to "staff" that had lost its last line, and quoted a whole one to "public". A piped chat posted in "public", and exited 0.
- **Cause.** `Parse` forgot a failure once any invite parsed, so that "sorry, again" and words like "skein 1.0" would do no harm.
- **Fix.** Sixteen unbroken characters after the stem hold nine bytes of the secret. If those are another secret's, the text has invites to several channels, and is refused.
- **Test.** `TestACutInviteIsNotPassedOverForAnotherChannels`, seen to fail before, and case `chat/cut_invite_posts_nothing`.
- **Left.** An invite that is cut or broken within those characters cannot be told from words.
