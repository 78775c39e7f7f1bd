# Lifting retention hid an expired message from visitors

- **Found by** a model acting as tester, at 027ec258, as a lead.
- **How it showed** (scripted). After two keepers were replaced and retention was lifted, a sleeper's `Sync` succeeded. In 60 wakes it neither got the channel's last message nor reported it.
- **Cause.** A new keeper named a head that had expired at its siblings only while it had a retention limit.
- **Fix.** It names every uncited ID that it has passed under its floor.
- **Test.** `TestNewKeepersNameAnExpiredHeadOnceRetentionIsLifted`, seen to fail before.
- **Cost.** That `Sync` fails until the message has come or is given up, as it does under a limit.
