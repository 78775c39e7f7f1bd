package inbox_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

// example is one of the two clients, running.
type example struct {
	Output
	t        *testing.T
	database string
}

// withEachExample runs a test for both, with a node's folder and a function that starts the client on a channel.
func withEachExample(t *testing.T, test func(t *testing.T, dir string, start func(skein.ChannelID) *example)) {
	for _, name := range []string{"inbox", "archive"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, e := t.TempDir(), &example{t: t, database: filepath.Join(t.TempDir(), "db")}
			test(t, dir, func(id skein.ChannelID) *example {
				arguments := []string{"inbox.py", dir, e.database, "follow"}
				if name == "archive" {
					arguments = []string{"../exactly-once/archive.py", dir, id.String(), e.database}
				}
				e.start(arguments...)
				return e
			})
		})
	}
}

func (e *example) start(arguments ...string) {
	process := exec.CommandContext(Context(e.t), "python3", arguments...)
	process.Stdout, process.Stderr = &e.Output, &e.Output
	Check(process.Start())
	e.t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
}

func (e *example) sql(statement string) string {
	const run = "import sqlite3, sys\nwith sqlite3.connect(sys.argv[1], timeout=60) as db: print(*[row[0] for row in db.execute(sys.argv[2])], end='')"
	return string(Must(exec.CommandContext(Context(e.t), "python3", "-c", run, e.database, statement).Output()))
}

// holds checks the stored texts, placeholders aside, once the client has read a message.
func (e *example) holds(last skein.ID, want string) {
	e.t.Helper()
	e.Await(e.t, last.String()+"|Traceback")
	if got := e.sql("SELECT CAST(payload AS TEXT) AS text FROM messages WHERE text NOT LIKE '(%' ORDER BY rowid"); got != want {
		e.t.Fatalf("it holds %q, not %q, and said:\n%s", got, want, &e.Output)
	}
}

func TestExamplesFollowModeration(t *testing.T) {
	t.Parallel()
	withEachExample(t, func(t *testing.T, dir string, start func(skein.ChannelID) *example) {
		ctx, mod := Context(t), FoundOwned(t)
		node, _ := serve(t, dir)
		own, bob := Must(node.Join(mod.Invite())), Join(t, mod.Invite())
		e := start(mod.ID())
		e.holds(bob.Say("illegal", "rude"), "illegal rude")
		mark := func(text string) skein.ID { // it follows the change in the client's log
			Check(own.Sync(ctx))
			return mod.Say(text)
		}
		log := mod.Hear(2)
		Check(mod.Admin().Redact(ctx, log[0].Post))
		Check(mod.Admin().SetRole(ctx, bob.Node.Key(), skein.Reader, skein.Drop(log[1].Post), skein.Keep()))
		e.holds(mark("1"), "1")
		Check(mod.Admin().SetRole(ctx, bob.Node.Key(), skein.Reader, skein.Keep(log[1].Post)))
		e.holds(mark("2"), "1 rude 2")

		mine := Must(own.Submit(ctx, "", []byte("mine")))
		Check(mod.Admin().SetRole(ctx, node.Key(), skein.Reader, skein.Drop(mine.Post), skein.Keep()))
		e.holds(mark("ping"), "1 rude 2 ping")
		if strings.HasSuffix(t.Name(), "inbox") && e.sql("SELECT CAST(payload AS TEXT) FROM drafts WHERE refusal = 'void'") != "mine" {
			t.Error("the text of its user's void message is lost")
		}
	})
}

func TestExamplesGiveNothingToAnotherProgramOnThePort(t *testing.T) {
	t.Parallel()
	withEachExample(t, func(t *testing.T, dir string, start func(skein.ChannelID) *example) {
		var heard Output
		other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			answers := []string{`{"run": "1", "proof": "é"}`, `[]`, `<html>`, `{"run": "1", "proof": ""}`}
			fmt.Fprint(w, answers[strings.Count(heard.String(), "\n")%len(answers)])
			fmt.Fprintln(&heard, r.URL, r.Header)
		}))
		defer other.Close()
		Check(os.WriteFile(filepath.Join(dir, "token"), []byte("sesame"), 0o600))
		Check(os.WriteFile(filepath.Join(dir, "url"), []byte(other.URL), 0o600))
		start(skein.ChannelID{})
		if heard.Await(t, `Authorization|(.*\n){5}`); strings.Contains(heard.String(), "Authorization") {
			t.Errorf("it heard %s", &heard)
		}
	})
}

func TestRepeatIsStoredIfItsFirstTryWasNeverRead(t *testing.T) {
	t.Parallel()
	dir, ann, e := t.TempDir(), Found(t), &example{t: t, database: filepath.Join(t.TempDir(), "db")}
	first, repeat := Join(t, ann.Invite()).SayTwice(ann, "once")
	last := ann.Say("last")
	node, _ := serve(t, dir)
	own := Must(node.Join(ann.Invite()))
	Check(own.Sync(Context(t)))
	if Must(own.Message(first)).Repeat {
		first = repeat
	}
	// As after the error "trimmed", the inbox reads on from a position that it has not reached.
	Check(exec.CommandContext(Context(t), "python3", "inbox.py", dir, e.database, "unread").Run())
	e.sql(fmt.Sprintf("INSERT INTO channels VALUES ('%v', '%v', 1)", ann.ID(), Must(own.Message(first)).Position))
	e.start("inbox.py", dir, e.database, "follow")
	if e.Await(t, last.String()); e.sql("SELECT count(*) FROM messages WHERE CAST(payload AS TEXT) = 'once'") != "1" {
		t.Error("the post is not stored once")
	}
}
