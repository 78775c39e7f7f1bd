# A rolling restart pushed read messages again

- **Found by** a model that tried public bug reports on Skein, at aa13b6f9. The case is `cases/pushes/restart_repeats_no_push.py`.
- **How it showed** (real). After the three keepers were restarted in turn, each once the last one's `/healthz` passed, ten read messages brought 8 more pushes.
- **Causes.** How far a log has been pushed is only in the keepers' memory, and `/healthz` did not wait until a sibling had handed that over. That also took a second longer than it should: a pusher took the zero time for that of its last question, and a process's clock starts at zero.
- **Fix.** A keeper counts the channels that it has yet to learn this for, and `/healthz` fails meanwhile, for up to 40 s. That alone passed the case twice. The first question now also goes out at once.
- **A wrong guess.** We expected the simulated world to show it, and tried 30 seeds with 20% loss. None failed, because its clock does not start again with a keeper. So the test is one of the pusher alone.
- **Rejected,** by argument. Storing the place would cost a synced write on three keepers for each burst of messages, to spare a duplicate that apps must drop anyway.
- **Tests.** `TestAPusherThatStartsAsksAtOnceAndResumesOnTheAnswer`, which fails without either half. `TestAHealthyKeeperKnowsWhatWasPushedBeforeItsRestart` passed before too.
- **Cost.** If all three keepers restart at once, the newest message of the last hour is still pushed again.
