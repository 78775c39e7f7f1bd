package nodetest

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kestrel.example/skein"
)

// Snapshot copies the channels and the journal of a stopped node's folder, and returns the function that puts them back, once it is
// stopped again. As with a snapshot of a volume, the node cannot tell that this has happened.
func Snapshot(t testing.TB, dir string) (rollBack func()) {
	copied := t.TempDir()
	Check(os.CopyFS(copied, os.DirFS(dir)))
	return func() {
		for _, part := range []string{"channels", "log"} {
			Check(os.RemoveAll(filepath.Join(dir, part)))
			Check(os.CopyFS(filepath.Join(dir, part), os.DirFS(filepath.Join(copied, part))))
		}
		for _, path := range Must(filepath.Glob(filepath.Join(dir, "journal*"))) {
			Check(os.Remove(path))
		}
		for _, path := range Must(filepath.Glob(filepath.Join(copied, "journal*"))) {
			Check(os.WriteFile(filepath.Join(dir, filepath.Base(path)), Must(os.ReadFile(path)), 0o600))
		}
	}
}

// Interlude is the text that SayTwice sends before the first try, which so cites something that the second does not.
const Interlude = "interlude"

// SayTwice sends Interlude and then text, forgets both once holder has them, and retries text while holder is paused.
// It returns when holder's log has both tries.
func (m *Member) SayTwice(holder *Member, text string) (first, repeat skein.ID) {
	m.t.Helper()
	held := func(id skein.ID) {
		Must(holder.Node.Join(m.Invite()))
		Eventually(m.t, "a try", func() bool {
			message, err := holder.Message(id)
			return err == nil && message.Position != skein.Position{}
		})
	}
	m.Stop()
	rollBack := Snapshot(m.t, m.Dir)
	m.Restart()
	m.Say(Interlude)
	first = Must(m.Send(Context(m.t), "key of "+text, []byte(text)))
	held(first)
	Check(holder.Pause())
	m.Stop()
	rollBack()
	m.Restart()
	repeat = Must(m.Send(Context(m.t), "key of "+text, []byte(text)))
	Check(holder.Resume())
	held(repeat)
	return first, repeat
}

// HearPosts waits for the first count messages that the member keeps and that are no repeats.
func (m *Member) HearPosts(count int) (posts []skein.Message) {
	m.t.Helper()
	for heard := count; len(posts) < count; heard++ {
		posts = slices.DeleteFunc(m.Hear(heard), func(message skein.Message) bool { return message.Repeat })
	}
	return posts
}
