# Why did pinned seeds of brief wakers pass only by luck?

Seed 50084 needed several searches in a row, and each took a phone about 700 s. [One cause](bugs/search-never-begins-without-keepers.md) has its own entry.
