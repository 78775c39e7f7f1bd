# `skein chat` saved a line in a second, empty channel

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** While a chat was open, `echo … | skein chat --channel ops` made another "ops" in the next folder, and called the line saved (real).
- **Cause.** A folder that was in use was passed over, and "not in this folder" was taken for "no such channel".
- **Fix.** With no invite, the chat looks through all the default folders. It creates a channel only if none has one that is meant, and reads the settings of those that are in use to know. That also covers the reverse, where the channel is in `chat-2` and `chat` is free.
- **Tests.** `TestChatMakesNoSecondChannelOfOneName`; case `chat/one_name_is_one_channel`.
- **A wrong turn.** We first created nothing while any folder was in use. A new tester showed that the released manual allows a second chat with a new name.
- **More of the kind,** from the next tester: with an invite the chat joined anew in the first free folder, and left a saved line in another; with none it opened another channel if the first was in use; and two chats at once made two channels.
  So the channel is now chosen before any folder is opened, whichever are in use, and chats choose in turn under one lock. `TestChatFindsItsChannelsFolderWhateverElseIsOpen`; cases `chat/saved_line_arrives`, `chat/line_goes_only_to_named_channel` and `chat/racing_creates_make_one_channel`.
- **Cost.** A second chat in the same channel needs its invite.
