package inbox_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

// A wiped node is in no channel at first, and may never have the message that a draft answers. An answer
// goes without its question only if the node has skipped that. Names, IDs and
// the token are as people paste them.
func TestDraftsOutlastAWipe(t *testing.T) {
	t.Parallel()
	dir, database, other := t.TempDir(), filepath.Join(t.TempDir(), "inbox.db"), Found(t)
	command := func(arguments ...string) *exec.Cmd {
		return exec.CommandContext(Context(t), "python3", append([]string{"inbox.py", dir, database}, arguments...)...)
	}
	Check(command("say", "café", "to no channel").Run())
	Check(command("say", other.ID().String(), "too early", "9999-"+strings.Repeat("ab", 20)).Run())
	skipped := other.Say("question")
	Join(t, other.Invite())
	other.Say(slices.Repeat([]string{"chatter"}, 19)...)
	other.Confirm()
	Check(command("say", other.ID().String(), "answer", " "+skipped.String()).Run())
	Check(command("say", other.ID().String(), "later").Run())
	node, _ := serve(t, dir)
	Check(os.WriteFile(filepath.Join(dir, "token"), []byte("sesame\r\n"), 0o600))
	follow, out := command("follow"), new(Output)
	follow.Stderr = out
	Check(follow.Start())
	t.Cleanup(func() { _, _ = follow.Process.Kill(), follow.Wait() })
	out.Await(t, "not found")
	Must(node.Join(other.Invite(), skein.FromNow()))
	if got := Texts(other.Hear(22))[20:]; !slices.Equal(got, []string{"answer", "later"}) {
		t.Fatalf("the drafts arrived as %q", got)
	}
}

func TestSendingOutlastsAnErrorOfTheDatabase(t *testing.T) {
	t.Parallel()
	dir, database, other := t.TempDir(), filepath.Join(t.TempDir(), "inbox.db"), Found(t)
	python := func(arguments ...string) *exec.Cmd { return exec.CommandContext(Context(t), "python3", arguments...) }
	sql := func(statement string) {
		Check(python("-c", "import sqlite3, sys; sqlite3.connect(sys.argv[1], timeout=60).executescript(sys.argv[2])", database, statement).Run())
	}
	node, _ := serve(t, dir)
	Must(node.Join(other.Invite()))
	Check(python("inbox.py", dir, database, "say", other.ID().String(), "first").Run())
	Check(python("inbox.py", dir, database, "say", other.ID().String(), "second").Run())
	sql("CREATE TRIGGER fault BEFORE DELETE ON drafts BEGIN DELETE FROM no_such_table; END")
	follow, out := python("inbox.py", dir, database, "follow"), new(Output)
	follow.Stderr = out
	Check(follow.Start())
	t.Cleanup(func() { _, _ = follow.Process.Kill(), follow.Wait() })
	out.Await(t, "no such table")
	sql("DROP TRIGGER fault")
	if got := Texts(other.Hear(2)); !slices.Equal(got, []string{"first", "second"}) {
		t.Fatalf("the drafts arrived as %q", got)
	}
}
