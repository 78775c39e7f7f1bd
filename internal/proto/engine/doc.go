// Package engine is a whole node as a state machine. It has no goroutines, sockets or clock: packets,
// calls and the time go in, and packets, events and commits come out. The real node and the simulator
// both drive it, in the same way:
//
//   - After every call, ask BeginCommit. Run the commit, on any goroutine, then call FinishCommit.
//   - Call Tick once Deadline has come.
//   - Run each job that Config.Offload is given, on any goroutine, then call FinishJob.
//
// Calls read files, append to them, and create or rename a few. Syncs, and the deletion of history, are left to
// Commit.Run and to jobs. The exceptions are Open, Close, and cutting a log whose damage cannot be mended.
//
// Nothing is returned from Send, read by the app, published or acknowledged until a commit has synced it.
// A Node is not safe for concurrent use.
//
// # How an input is handled
//
// Each input sets the node's time, hands itself to some parts of a channel, and touches that channel. It ends in Node.settle,
// which ticks what has become due in the touched channels, queues them for a commit, and sends.
//
// The parts are packages of their own. Each declares what it needs of its channel as an interface, which a type such as member,
// historyHost or services implements. Those are the Channel under other names, so that their methods stay out of the API.
//
// # The files
//
//   - The node: node, config, event, folder, commit, budget, backup, sleep, sessions, tunnel, meter.
//   - A channel's life: channel, services, join, leave, memberlist, introducers, listener, upkeep, status.
//   - Its own messages: send, answers, outbox, author.
//   - Bundles on their way: carrying, crew, folding, spreading, branches, overload.
//   - Bundles that come: fetching, member, arrival, parking, progress, read, feeding, thinline, genuine.
//   - Having all of them: custody, sync, uptodate, silence, witness, notices, history, retention, refills.
//   - Losses: disk, mending, recovery, appeals, returns.
//   - Roles: owned, compared.
//   - Keepers, at a phone: fleet, fleetclient, visiting, visited, joinprobe, start, following, sparing, deserted, helping, leftover, refusal.
//   - Previews: preview, previewedheads, summary, skip, skipbehind.
//   - At a keeper: keeper, hosting, deposits, rejoining, board, stall, handon, expiredcut, unopened.
package engine
