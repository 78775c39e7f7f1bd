# `skein chat` saved a line in a second, empty channel

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** While a chat was open, `echo … | skein chat --channel ops` made another "ops" in the next folder, and called the line saved (real).
- **Cause.** A folder that was in use was passed over, and "not in this folder" was taken for "no such channel".
- **Fix.** With no invite, the chat looks through all the default folders. It creates a channel only if none has one that is meant, and none is in use. That also covers the reverse, where the channel is in `chat-2` and `chat` is free.
- **Tests.** `TestChatMakesNoSecondChannelOfOneName`; case `chat_makes_second_channel`.
- **Cost.** Creating a channel while another chat is open needs `--dir`.
