package inbox_test

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestTheInboxListsMentionsAndSendsOne(t *testing.T) {
	p := NewKeptPair(t, "")
	p.Bob.Stop()
	node, _ := serve(t, p.Bob.Dir)
	node.Sleep()
	id := p.Ann.Mention("for Bob", p.Bob)
	p.Ann.Keep("later")
	database, channel := filepath.Join(t.TempDir(), "inbox.db"), p.Ann.ID().String()
	command := func(arguments ...string) *exec.Cmd {
		return exec.CommandContext(Context(t), "python3", append([]string{"inbox.py", p.Bob.Dir, database}, arguments...)...)
	}
	if got := string(Must(command("summaries").Output())); !strings.Contains(got, "mentions you: "+id.String()) {
		t.Errorf("the summaries are %q", got)
	}
	if got := string(Must(command("newest", channel).Output())); !strings.Contains(got, "'for Bob' (mentions you)\n") || strings.Count(got, "mentions you") != 1 {
		t.Errorf("the newest are %q", got)
	}

	Check(command("say", channel, "hello @"+p.Ann.Node.Key().String()).Run())
	node.Wake()
	follow := command("follow")
	Check(follow.Start())
	t.Cleanup(func() { _, _ = follow.Process.Kill(), follow.Wait() })
	Eventually(t, "the mention", func() bool {
		return slices.ContainsFunc(Must(p.Ann.Latest(9)), func(m skein.Message) bool { return m.Mentioned })
	})
}
