package inbox_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	. "kestrel.example/skein/internal/nodetest"
)

func TestTheNewestMessagesComeWithTheirQuestionsBeforeTheInboxHasAny(t *testing.T) {
	p := NewKeptPair(t, "")
	p.Bob.Stop()
	node, _ := serve(t, p.Bob.Dir)
	node.Sleep()
	question := p.Ann.Say(append(Numbered(1, 300), "the question")...)
	p.Ann.Keep(append(Numbered(1, 60), fmt.Sprintf(`{"text": "yes", "reply_to": "%v"}`, question))...)
	database, channel := filepath.Join(t.TempDir(), "inbox.db"), p.Ann.ID().String()
	run := func(arguments ...string) string {
		return string(Must(exec.CommandContext(Context(t), "python3", append([]string{"inbox.py", p.Bob.Dir, database}, arguments...)...).Output()))
	}

	if got := run("summaries"); !strings.HasPrefix(got, channel+" 362 ") || !strings.Contains(got, "yes") {
		t.Errorf("the summaries are %q", got)
	}
	lines := strings.Split(strings.TrimSpace(run("newest", channel)), "\n")
	if len(lines) != 51 || !strings.Contains(lines[0], "'m12'") || !strings.HasPrefix(lines[49], "> "+question.String()) || !strings.Contains(lines[50], "yes") {
		t.Errorf("the newest are %q", lines)
	}
	if run("skip", channel); node.Channels()[0].Status().Skipped == 0 {
		t.Error("nothing was skipped")
	}
}

func TestNoPayloadHidesTheNewestMessages(t *testing.T) {
	p := NewKeptPair(t, "")
	p.Bob.Stop()
	serve(t, p.Bob.Dir)
	p.Ann.Keep(strings.Repeat("[", 50_000), "the last word")
	out, err := exec.CommandContext(Context(t), "python3", "inbox.py", p.Bob.Dir, filepath.Join(t.TempDir(), "inbox.db"), "newest", p.Ann.ID().String()).Output()
	if !strings.Contains(string(out), "the last word") {
		t.Errorf("it ended with %v, and without the last message", err)
	}
}
