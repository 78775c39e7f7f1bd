# A member that stayed awake never lent what had expired at the keepers

- **Found by** running seed 94030161 of `skein-lab fuzz --brief --tunnels` at several timings. All figures are simulated.
- **How it showed.** A phone that woke for 3 s at a time needed up to 1,908 s for 76 messages, although their holder was online all the time.
- **Cause.** A member learns that a loan is wanted only from the answer to a look. One that stays awake makes no looks, and only a full keeper asked it to.
  So the sleeper had to fetch over a link, from the top down, and got about one message in each wake.
- **Fix.** A keeper also asks its neighbours to look when a visitor wishes for a loan, and a member that is watching a keeper heeds that too. The seed then took 132 to 192 s at three timings.
- **Test.** `TestAHolderThatStaysAwakeIsAskedToLend`, seen to fail with none of 100 messages.
