# A node that waited at a missing message parsed all that was parked, every 1.5 s

- **Found by** a model, in a profile. It took about 4 ms for 1,100 bundles, for as long as the message was missing.
- **Cause.** Each look for gaps asked what the parked bundles need, and whether any of their messages could be delivered alone. Both questions parsed every bundle.
- **Fix.** A parked bundle remembers both answers, and is parsed again only once something that it needs has come. Giving a gap up still parses all.
- **Test.** `TestWaitingAtAMissingMessageParsesEachBundleOnce` counts 101 parses in ten looks at 101 bundles.
- **Cost.** While a message is missing, a parked bundle takes 32 more bytes for each cite that it waits for. A look still asks the log about each of those.
