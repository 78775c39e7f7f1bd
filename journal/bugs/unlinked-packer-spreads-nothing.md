# A busy mesh got deposits only by repair if the packer had no link to a phone

- **Found by** a model, while it traced the seeds of `scenarios/upload-after-a-pause.toml` that still missed their target.
- **Cause.** Each seat decides for itself whether deposits are packed. One that had links to phones thought so, and left them to the packer. The packer had no such link, so it logged them alone and spread nothing.
  The other seat then got them from the packer's feed, and a seat spreads only what comes from its publisher. The mesh learnt of them from summaries.
- **Fix.** A seat also spreads a message that it has held for the packer, if that comes back alone.
- **Test.** `TestTheMeshSoonGetsWhatAPackerWithoutLinksHasLoggedAlone`. Such a message took 0.5 s to over 5 s, and now takes 20 ms. On the scenario's own seed the p99 wait fell from 739 to 499 ms (simulated).
- **Cost.** Both of the later seats may spread such a message.
