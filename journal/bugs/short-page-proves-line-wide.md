# A short first page kept a thin line from being noticed

- **Found by** seed 72000345 of `skein-lab fuzz --brief --tunnels`.
- **How it showed** (simulated). A phone lacked 97 kept messages after 40 minutes of short wakes.
- **Cause.** Each wake's first pass brought only the head of a side branch. That page counted as proof of a wide line, so the next pass always asked for more than the wake could bring.
- **Fix.** Only a page of 32 KB is proof, and a line stays thin until no pass is left.
- **Test.** `TestAShortPageDoesNotProveThatALineIsWide`, seen to fail before.
- **Cost,** by the code. More wakes begin with small pages.
