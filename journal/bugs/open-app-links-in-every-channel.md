# An open app linked in every channel that has an introducer

- **Found by** a tester, which was a model, and by drawn seeds with `--crowded`. It was a known issue.
- **How it showed.** After 20 s the app linked to members and keepers in each of a hundred kept channels. A line of 100 kbit/s was then full for minutes (simulated).
- **Cause.** Only a member of the mesh was registered at the introducer, where an author without keepers looks for it. And links that a channel had opened for a need, such as its join, stayed until the node slept.
- **Fix.** Such a node [listens, and links only for a need](../links-only-for-a-need.md).
- **Tests.** `TestAnAppThatStaysOpenInManyChannelsWithAnIntroducerOpensNoLinks`, `TestSuchAnAppIsFoundThroughTheIntroducerByAnAuthorWithoutKeepers` and `TestAnAppInManyChannelsGivesUpTheLinksOfItsJoins`. Each failed before.
- **What is left.** A later tester found that keepers dial such a phone, when it has founded its channels. It ended with one link in each of 30 channels, against 86 links before, and the keepers sent it 25 to 30 KB in 100 s (real).
  By reading, a keeper takes a member that registered earlier for its anchor. Ignoring its hellos would only have it dial for ever. The case `keepers/open_app_with_an_introducer_stays_without_links` is expected to fail.
- **Cost.** A need that comes back after 5 s opens its links anew. Several members that have all lost the keepers may link only to each other, and a listener then does not hear them.
