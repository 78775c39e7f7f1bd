# Half of a mute voids posts that it keeps

- **Found by** a model acting as tester.
- **How it showed** (real). The owner had all 60,000 posts of a bot, and muted it. The bot woke on 2 Mbit/s, and for seconds called kept posts void. The docs say to send a void post again.
- **Cause.** A record lists up to 50,000 IDs, so `split` in `policy/draft.go` makes two. Each is a whole mute, and neither names the other. `TakeAnswer` applies the first as soon as it comes.
- **Open.** No fix has been tried, for lack of time.
- **Options, not built.** A visitor could hold back a long mute until it has the other long records that the answer names. That delays a ban, and covers neither links nor a keeper that has only one half. Ignoring a full list until its second part comes would disagree with bd7c819 for good if that part is lost.
- **Test.** `half_of_mute_voids_kept_posts` is expected to fail. Its control has 45,000 posts.
