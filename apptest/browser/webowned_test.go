package browser

import (
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

// A retry with a stored key is how an app learns the fate of a draft, so it must not succeed for a message that nobody is shown.
func TestWebRetryOfAVoidMessageFails(t *testing.T) {
	beginWeb(t)
	s, moderator := startSite(t), FoundOwned(t)
	Check(moderator.AttachFleet(Context(t), StartFleet(t, "").Pass))
	b := newProfile(t).open(s.URL)
	b.run(`app.start({}, %q)`, Must(moderator.Admin().InviteOffline(Context(t), skein.Writer)))
	b.run(`app.channel.send("before").then(({ id }) => app.channel.waitKept(id))`)
	before := moderator.Hear(1)[0]

	s.cut()
	const draft = `app.channel.send("overtaken", { key: "draft" })`
	b.run(draft + `.then((sent) => { window.sent = sent })`)
	Check(moderator.Admin().SetRole(Context(t), before.Author, skein.Reader, skein.Keep(before.Post)))
	s.heal()
	b.until(`(await app.channel.status()).role == "reader"`)
	b.fails(`app.channel.waitConfirmed(sent.id)`, "not_allowed")
	b.fails(`app.channel.send("muted")`, "not_allowed")
	b.fails(draft, "not_allowed")

	Check(moderator.Admin().SetRole(Context(t), before.Author, skein.Writer))
	b.until(`(await app.channel.status()).role == "writer"`)
	b.fails(draft, "not_allowed")
	b.fails(`app.channel.send("overtaken", { key: "new" }).then(({ id }) => app.channel.waitKept(id))`, "ok")
}

func TestWebEntriesHaveWhatAVerdictNeeds(t *testing.T) {
	beginWeb(t)
	s, moderator := startSite(t), FoundOwned(t)
	Check(moderator.AttachFleet(Context(t), StartFleet(t, "").Pass))
	b := newProfile(t).open(s.URL)
	b.run(`app.start({}, %q)`, Must(moderator.Admin().InviteOffline(Context(t), skein.Writer)))
	b.run(`app.channel.send("text").then(({ id }) => app.channel.waitKept(id))`)
	equal(t, eval[int](b.tab, `app.channel.messages().next().then(({ value: { post, author, under } }) =>
		app.node.fetch("/v1/channels/%v/verdicts", { method: "POST", body: JSON.stringify({ messages: [{ post, author, under }] }) })).then(({ status }) => status)`, moderator.ID()), 200)
}
