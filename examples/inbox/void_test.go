package inbox_test

import (
	"path/filepath"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestArchiveAnswersAgainOnceItMayWrite(t *testing.T) {
	t.Parallel()
	ctx, dir, mod, e := Context(t), t.TempDir(), FoundOwned(t), &example{t: t, database: filepath.Join(t.TempDir(), "db")}
	node, _ := serve(t, dir)
	own := Must(node.Join(mod.Invite()))
	e.start("../exactly-once/archive.py", dir, mod.ID().String(), e.database)
	mod.Say("ping")
	Check(mod.Admin().SetRole(ctx, node.Key(), skein.Reader, skein.Drop(mod.Hear(2)[1].Post), skein.Keep()))
	e.Await(t, mod.Say("ping").String())
	Check(mod.Admin().SetRole(ctx, node.Key(), skein.Writer))
	Check(own.Sync(ctx))
	e.Await(t, mod.Say("sorry", "bye").String())
	Eventually(t, "the outbox to empty", func() bool { return own.Status().Outbox == 0 })
	shown := 0
	for _, m := range Must(mod.Latest(20)) {
		if string(m.Payload) == "pong" {
			shown++
		}
	}
	if shown != 2 {
		t.Errorf("2 pings have %d pongs, and it said:\n%s", shown, &e.Output)
	}
}

func TestInboxKeepsTheTextOfAMessageThatTurnsVoidAfterItsTrim(t *testing.T) {
	t.Parallel()
	ctx, dir, mod, e := Context(t), t.TempDir(), FoundOwned(t), &example{t: t, database: filepath.Join(t.TempDir(), "db")}
	node, _ := serve(t, dir)
	own := Must(node.Join(mod.Invite()))
	e.start("inbox.py", dir, e.database, "follow")
	mine := Must(own.Submit(ctx, "", []byte("mine")))
	for range 10 {
		e.Await(t, Must(own.Send(ctx, "", make([]byte, 10_000))).String())
	}
	Must(node.Join(mod.Invite(), skein.Retain(20_000, 0)))
	Eventually(t, "the trim", func() bool { return own.State(mine.ID) == skein.Unknown })
	Check(mod.Admin().SetRole(ctx, node.Key(), skein.Reader, skein.Drop(mine.Post), skein.Keep()))
	Check(own.Sync(ctx))
	if e.Await(t, mod.Say("last").String()); e.sql("SELECT CAST(payload AS TEXT) FROM drafts WHERE refusal = 'void'") != "mine" {
		t.Error("the text is lost")
	}
}
