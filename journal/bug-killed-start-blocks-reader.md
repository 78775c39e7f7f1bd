# After a torn write and a killed start, a member that never sent waits for all (open)

- **Found by** a model acting as tester, on real nodes.
- **How it shows.** A member has only read. Its log has an unsynced tail, and the next start is killed as it cuts that off. With one member away, each send is then refused, with disk damage as the reason. At 366cc61 it could send.
- **Cause,** from the code. It came with 2639054. `BeforeCut` stores `Shortened` also when the log only may be so. The start after that takes it for a certain loss, and with no `.sent` file does not know its last message. Counting a folder that never sent as knowing that is the first thing to try, but for format 2.
- **State.** No fix has been tried.
- **Test.** The case `killed_start_blocks_reader`, which is expected to fail. Its control passes.
