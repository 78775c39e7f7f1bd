# A reader that had the first try showed a retry again

- **Found by** a model reading the manual of bd7c819, and then shown in a test of the store.
- **How it showed.** A retry more than 8,192 heights above its first try had no `Repeat`. An author with a limit forgets a key after 10,000 more, so in a quiet channel no reader marked any such retry.
- **Cause.** The search was bounded in heights, which suits the busiest channel. Its cost goes by posts.
- **Fix.** It also covers the last 100,000 posts, in up to 32 files.
- **Test.** `TestRepeatIsFoundAmongTheLastPostsHoweverLow`, seen to fail before.
- **Cost.** A live keyed message takes 1.0-1.2 µs to read, up from 0.6. History takes 5.2-6.0 µs, against 5.1-5.8. That is `BenchmarkRepeat` at 120,000 messages, three real runs each in turn on a busy machine.
- **What is left.** That bound was [removed later](retry-unmarked-in-a-long-log.md).
