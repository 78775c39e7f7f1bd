//go:build linux

package main

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"time"
)

// stages holds the staged cases. The load goes on through each, unless it says otherwise.
var stages = map[string]stage{
	"give-up":                 {4, 3, 60, giveUp(func(scene, group) {})},
	"give-up-restarted":       {4, 3, 60, giveUp(restartAtTheGap)},
	"give-up-full":            {4, 3, 60, giveUp(giveUpOnAFullDisk)},
	"give-up-full-quiet":      {3, 2, 100, giveUp(func(s scene, g group) { s.hush(g[1:]...); giveUpOnAFullDisk(s, g) })},
	"give-up-late":            {4, 2, 60, keeperReturnsAfterGiveUp},
	"keeper-restarts":         {4, 3, 60, keeperRestarts},
	"from-now-absent":         {4, 0, 60, absentAuthorAndNewcomer},
	"trimmed-absent":          {4, 4, 300, absentAuthorUnderTheHorizon},
	"backup-holder-away":      {5, 0, 60, onlyHolderIsAway(fromBackup)},
	"backup-while-recovering": {5, 0, 60, onlyHolderIsAway(fromBackupOfARecovery)},
	"log-lost":                {5, 0, 60, onlyHolderIsAway(losing("log/*/*.log"))},
	"store-lost":              {5, 0, 60, onlyHolderIsAway(losing("log/*/*", "channels/*.sent"))},
	"backup-member-wiped":     {4, 0, 60, knownMemberIsWiped},
	"upgrade-unsent":          {8, 4, 200, upgradeWithUnsentMessages},
	"erased":                  {4, 3, 60, trimmedTextIsErased},
	"backup-member-gone":      {4, 0, 60, knownMemberIsGone},
	"second-try":              {4, 0, 60, retryAlone},
	"second-try-trimming":     {4, 4, 60, retryAlone},
	"copied-back":             {4, 3, 60, copiedBack(1, 10*time.Second)},
	"copied-back-far":         {4, 3, 300, copiedBack(1, 50*time.Second)},
	"copied-back-twice":       {4, 3, 300, copiedBack(2, 50*time.Second)},
	"copied-back-all-trim":    {4, 4, 60, copiedBack(2, 10*time.Second)},
	"all-leave":               {5, 0, 60, allLeave(false)},
	"all-leave-paused":        {5, 0, 60, allLeave(true)},
	"bad-neighbours":          {5, 0, 30, badNeighbours},
	"each-file":               {4, 0, 100, ruinEachFile},
	"each-file-trimming":      {4, 2, 100, ruinEachFile},
}

func isMissing(m *member) func() bool { return func() bool { return len(m.status().Missing) > 0 } }

// outlast keeps a member off until those that trim have removed what it missed.
func outlast(s scene, m *member) {
	s.off(group{m}, func() { s.chatter(20 * time.Second) })
}

// giveUp has the only member that keeps everything return too late. One call of its app must release all that waits.
func giveUp(atTheGap func(scene, group)) func(scene, group) {
	return func(s scene, g group) {
		outlast(s, g[0])
		s.within(searchTime, "it reports a gap", isMissing(g[0]))
		atTheGap(s, g)
		newest := s.post(g[1])
		s.pass(2 * time.Second)
		s.must(g[0].app.Load().giveUp())
		s.hears(20*time.Second, g[0], newest)
		s.off(g[:1], func() {})
		s.within(5*time.Second, "the gap outlasts a restart", func() bool { return len(g[0].status().Gaps) > 0 })
	}
}

func restartAtTheGap(s scene, g group) {
	s.off(g[:1], func() {})
	s.pass(statusLag)
	s.within(searchTime, "it reports the gap again", isMissing(g[0]))
}

// giveUpOnAFullDisk leaves the member with a call that failed, or with one that holds.
func giveUpOnAFullDisk(s scene, g group) {
	var err error
	s.full(func() { err = g[0].app.Load().giveUp() })
	s.within(5*time.Second, fmt.Sprintf("after a call that gave %v, the gap is missing or given up", err), func() bool {
		return len(g[0].status().Gaps) > 0 || err != nil && isMissing(g[0])()
	})
}

// keeperReturnsAfterGiveUp may bring what was given up, but only marked.
func keeperReturnsAfterGiveUp(s scene, g group) {
	s.off(g[:1], func() { s.pass(20 * time.Second); g[1].halt(syscall.SIGKILL) })
	s.off(g[1:2], func() {
		s.within(searchTime, "it reports a gap", isMissing(g[0]))
		s.hush()
		s.must(g[0].app.Load().giveUp())
		s.hears(linkTime, g[0], s.post(g[2]))
	})
	s.hears(2*searchTime, g[1], s.post(g[0]))
}

// keeperRestarts has the only holder away for less than a search stands. The load ends first, since nobody else keeps it.
func keeperRestarts(s scene, g group) {
	s.off(g[3:], func() { s.pass(20 * time.Second); s.hush(g[:3]...); g[0].halt(syscall.SIGTERM) })
	s.off(g[:1], func() { s.pass(20 * time.Second) })
	s.hears(searchTime, g[3], s.post(g[1]))
	s.expect(len(g[3].status().Gaps) == 0, "it gave nothing up")
}

// absentAuthorAndNewcomer has a member join from now while an author writes alone, far under the newcomer's start.
func absentAuthorAndNewcomer(s scene, g group) {
	var said string
	s.apart(g[1:2], func() {
		said = s.post(g[1])
		s.pass(10 * time.Second)
		s.during("join from now", g[3:], s.skipHistory)
		s.hears(linkTime, g[3], s.post(g[0]))
	})
	s.hears(linkTime, g[3], said)
}

// absentAuthorUnderTheHorizon has an author write alone until the others have forgotten even the IDs of its time.
func absentAuthorUnderTheHorizon(s scene, g group) {
	var said string
	s.apart(g[3:], func() { said = s.post(g[3]); s.pass(time.Minute) })
	s.hears(linkTime, g[0], said)
	s.confirms(linkTime, g[3], said)
	s.hush(g[:3]...)
	// What it writes after its return waits for its catch-up, and so for a search.
	s.within(searchTime, "its outbox is empty", func() bool { return g[3].status().Outbox == 0 })
}

// A loss prepares to make a node forget its latest messages, and returns the step that does.
type loss func(scene, *member) func() error

func fromBackup(s scene, m *member) func() error {
	backup, err := s.archive(m)
	s.must(err)
	return func() error { return s.unarchive(m, backup) }
}

// fromBackupOfARecovery makes the backup while the node still waits for a member after an earlier restore.
func fromBackupOfARecovery(s scene, m *member) (restore func() error) {
	s.off(s.all[len(s.all)-1:], func() {
		s.during("restored backup", group{m}, steps(func() { s.must(fromBackup(s, m)()) }))
		restore = fromBackup(s, m)
	})
	s.post(m)
	return restore
}

func losing(patterns ...string) loss {
	return func(s scene, m *member) func() error {
		return func() error {
			m.halt(syscall.SIGKILL)
			var files []string
			for _, pattern := range patterns {
				files = append(files, m.files(pattern)...)
			}
			return s.bootWithout(m, 0, files...)
		}
	}
}

// onlyHolderIsAway has an author forget messages that only one member holds, who is off while three stale ones answer.
func onlyHolderIsAway(prepare loss) func(scene, group) {
	return func(s scene, g group) {
		forget := prepare(s, g[0])
		s.off(g[2:], func() {
			s.pass(5 * time.Second)
			s.hush(g[:2]...)
			g[:2].halt(syscall.SIGKILL)
		})
		s.off(g[1:2], func() {
			s.during("loss", g[:1], steps(func() { s.must(forget()) }))
			s.chatter(0)
			s.throughout(40*time.Second, "it refuses new messages", func() bool { return s.say(g[0]) == "" })
		})
		s.within(searchTime, "it sends again", func() bool { return s.say(g[0]) != "" })
	}
}

func knownMemberIsGone(s scene, g group) {
	restore := fromBackup(s, g[0])
	s.off(g[3:], func() {
		s.pass(5 * time.Second)
		s.during("restored backup", g[:1], steps(func() { s.must(restore()) }))
		s.throughout(30*time.Second, "it refuses new messages", func() bool { return s.say(g[0]) == "" })
		s.must(g[0].app.Load().giveUp())
		s.within(15*time.Second, "it sends again", func() bool { return s.say(g[0]) != "" })
	})
}

// retryAlone has a restored author give up its recovery and retry while all who hold the first try are off.
func retryAlone(s scene, g group) {
	restore := fromBackup(s, g[0])
	s.pass(5 * time.Second)
	s.hush(g...)
	s.off(g[1:], func() {
		s.during("restored backup", g[:1], steps(func() { s.must(restore()) }))
		s.within(linkTime, "it recovers", func() bool { return g[0].status().Recovering != "" })
		s.must(g[0].app.Load().giveUp())
		s.within(linkTime, "the retry is saved", func() bool { return g[0].status().Outbox > 0 })
	})
	s.chatter(0)
	s.within(searchTime, "all get a repeat", func() bool {
		return !slices.ContainsFunc(g, func(m *member) bool { return !slices.ContainsFunc(s.logOf(m), func(e event) bool { return e.Repeat }) })
	})
}

// knownMemberIsWiped has another member answer at the address of one that a backup knows, which must end the wait for it.
func knownMemberIsWiped(s scene, g group) {
	restore := fromBackup(s, g[0])
	s.during("empty disk", g[3:], s.wipe)
	s.pass(5 * time.Second)
	s.during("restored backup", g[:1], steps(func() { s.must(restore()) }))
	s.within(searchTime, "it sends again", func() bool { return s.say(g[0]) != "" })
}

// trimmedTextIsErased looks in the files of the members that trim, and in one's backup, for all that was written early.
func trimmedTextIsErased(s scene, g group) {
	record, err := readRecord(g[1].file(recordExtension))
	s.must(err)
	s.pass(30 * time.Second)
	s.hush(g...)
	backup, err := s.archive(g[1])
	s.must(err)
	search, err := newTextSearch(g[0].dir(), only(record, tried))
	s.must(err)
	found := func(roots ...string) bool {
		has, err := search.finds(roots...)
		s.must(err)
		return has
	}
	s.expect(found(g[0].dir()), "the member that keeps everything has the text")
	s.within(10*time.Second, "no file has the text", func() bool { return !found(backup, g[1].dir(), g[2].dir(), g[3].dir()) })
}

// upgradeWithUnsentMessages has members that trim read on while none of their packets gets out. All are killed then,
// and upgraded if they ran an older release.
func upgradeWithUnsentMessages(s scene, g group) {
	s.must(drop(leaving(g[6:7]), leaving(g[7:])))
	s.pass(3 * time.Second)
	s.strike(blow{name: "upgrade", do: func(g group, d time.Duration) error {
		g.halt(syscall.SIGKILL)
		return errors.Join(drop(), s.upgrade(g, d))
	}}, g, 0, true)
	s.pass(10 * time.Second)
}

// copiedBack sets a member that trims back to a plain copy of its folder. It writes at once, and must recover unaided.
func copiedBack(times int, age time.Duration) func(scene, group) {
	return func(s scene, g group) {
		m := g[len(g)-1]
		for range times {
			s.during("old disk", group{m}, func(g group, _ time.Duration) error { return s.restore(g, age) })
			s.say(m)
		}
		s.pass(10 * time.Second)
		s.hush()
		s.within(3*searchTime, "it sends again, and is heard", func() bool {
			said := s.say(m)
			s.pass(5 * time.Second)
			return s.has(g[0], said) && s.has(m, said)
		})
	}
}

// allLeave has every holder leave while a member is away. They may go only once it has their messages.
func allLeave(paused bool) func(scene, group) {
	return func(s scene, g group) {
		var last string
		s.off(g[:1], func() {
			s.pass(5 * time.Second)
			last = s.post(g[1])
			s.hush(g[1:]...)
			s.must(g[1:].each(func(m *member) (err error) {
				if a := m.app.Load(); paused {
					err = a.do(s.ctx, http.MethodPost, a.channel+"/pause")
				}
				return errors.Join(err, s.depart(m))
			}))
			s.off(g[1:3], func() { s.pass(20 * time.Second) })
		})
		defer func() { s.must(g[1:].each(s.rejoin)) }()
		s.hears(2*searchTime, g[0], last)
		s.within(2*searchTime, "they all go", func() bool {
			return !slices.ContainsFunc(g[1:], func(m *member) bool { return !m.isGone(s.ctx) })
		})
	}
}

// badNeighbours leaves an author one sound neighbour, beside a full, a frozen and a deaf one.
func badNeighbours(s scene, g group) {
	s.full(func() {
		s.during("frozen and deaf", g[1:3], func(_ group, d time.Duration) error {
			err := errors.Join(g[1].process.Signal(syscall.SIGSTOP), drop(entering(g[2:3])), steps(func() {
				for range 3 {
					s.confirms(15*time.Second, g[3], s.post(g[3]))
				}
			})(g, d))
			return errors.Join(err, g[1].process.Signal(syscall.SIGCONT), drop())
		})
	})
}

// ruinEachFile takes one file of each kind from a member in turn, in a way that the seed draws.
func ruinEachFile(s scene, g group) {
	m, r := g[len(g)-1], dice(s.load.seed, "each file")
	for _, pattern := range []string{
		"outbox", "spare", "manifest", "floor", "floor2", "forgotten", "forgotten2", "runs", "chains", "*.idx", "*.ids", "*.log",
		"*.settings", "*.spare", "*.neighbours", "*.sent", "*.log",
	} {
		s.during("ruined "+pattern, group{m}, func(group, time.Duration) error {
			m.halt(syscall.SIGKILL)
			files := append(m.files("log/*/"+pattern), m.files("channels/"+pattern)...)
			r.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
			return s.bootWithout(m, r.IntN(3), files[:min(1, len(files))]...)
		})
		s.pass(3 * time.Second)
	}
}
