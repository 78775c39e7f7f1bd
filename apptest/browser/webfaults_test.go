package browser

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/storage"
	"github.com/chromedp/chromedp"

	. "kestrel.example/skein/internal/nodetest"
)

// In every other round the tunnel is down, so that the browser's storage has the only copy of what was saved.
func TestWebKeepsEachMessageOnceThroughKills(t *testing.T) {
	beginWeb(t)
	s, p := startSite(t), newProfile(t)
	b, stop := p.join(s), s.chatter()
	key := eval[string](b.tab, "app.node.key")
	var in inbox
	b.run(`app.read(), app.write("tab", 0)`)
	for round := range 4 {
		if round%2 == 0 {
			s.heal()
			b.until(`app.heard.some(({ text }) => text.startsWith("ann"))`)
		} else {
			s.cut()
		}
		b.advance(15)
		in.take(b)
		saved := eval[int](b.tab, "app.saved")
		p.kill()
		p.launch()
		b = p.open(s.URL)
		equal(t, eval[string](b.tab, "app.start({})"), key)
		b.run(`app.read(%q), app.write("tab", %d)`, in.position, saved)
	}
	s.heal()
	b.advance(15)
	in.checkAll(s, b, map[string]int{"tab": b.stopWriting(), "ann": stop()})
}

// The last tab's reader and writer must not notice that the tab with the worker closes, crashes or freezes.
func TestWebTabsShareOneNodeAndTakeItOver(t *testing.T) {
	beginWeb(t)
	s, p := startSite(t), newProfile(t)
	tabs := []appTab{p.join(s), p.join(s), p.join(s), p.join(s)} // they lead in this order
	closing, crashing, freezing, last := tabs[0], tabs[1], tabs[2], tabs[3]
	equal(t, eval[string](last.tab, "app.node.key"), eval[string](closing.tab, "app.node.key"))
	equal(t, eval[int](last.tab, `navigator.locks.query().then(({ held }) => held.filter(({ name }) => name.includes(":run:")).length)`), 1)
	stop := s.chatter()
	last.run(`app.read(), app.write("last", 0)`)
	freezing.run(`app.read(), app.write("frozen", 0)`)

	lifecycle := func(state page.SetWebLifecycleStateState) {
		Must(chromedp.Call(freezing.ctx, page.SetWebLifecycleState, page.SetWebLifecycleStateParams{State: state}))
	}
	crash := func() {
		ctx, cancel := context.WithCancel(crashing.ctx)
		t.Cleanup(cancel)
		go func() { _, _ = chromedp.Call(ctx, page.Crash, cdp.Empty{}) }() // it gets no reply
	}
	const run = `(await navigator.locks.query()).held.find(({ name, mode }) => name.includes(":run:") && mode == "exclusive")?.name`
	for _, fault := range []func(){closing.close, crash, func() { lifecycle(page.SetWebLifecycleStateStateFrozen) }} {
		last.advance(15)
		before := eval[string](last.tab, "(async () => %s)()", run)
		fault()
		last.until("![undefined, %q].includes(%s)", before, run)
	}
	last.advance(15)
	lifecycle(page.SetWebLifecycleStateStateActive)
	freezing.advance(5)
	sent := map[string]int{"last": last.stopWriting(), "frozen": freezing.stopWriting(), "ann": stop()}
	new(inbox).checkAll(s, last, sent)
	freezing.until(`app.heard.at(-1)?.text == "end 1"`)
	equal(t, eval[int](freezing.tab, "app.heard.length"), int(s.ann.End().Index))
}

func TestWebGoesOnAfterALostConnection(t *testing.T) {
	beginWeb(t)
	s := startSite(t)
	b, stop := newProfile(t).join(s), s.chatter()
	b.run(`app.read(), app.write("tab", 0)`)
	flows := func() { // both ways
		text := fmt.Sprint("tab ", b.advance(5)-1)
		Eventually(t, text, func() bool {
			for _, heard := range Texts(Must(s.ann.Latest(100_000))) {
				if heard == text {
					return true
				}
			}
			return false
		})
		b.until("app.heard.length >= %d", s.ann.End().Index)
	}
	flows()
	s.cut()
	b.until(`(await app.node.status()).way.state == "blocked"`)
	b.advance(20)
	s.heal()
	flows()
	s.eachTunnel(func(c *lossyConn) { c.silenced.Store(true) })
	flows()
	new(inbox).checkAll(s, b, map[string]int{"tab": b.stopWriting(), "ann": stop()})
}

func TestWebFailsASendClearlyOnAFullQuota(t *testing.T) {
	beginWeb(t)
	s, p := startSite(t), newProfile(t)
	b := p.open(s.URL)
	limit := func(bytes *float64) {
		Must(chromedp.Call(b.ctx, storage.OverrideQuotaForOrigin, storage.OverrideQuotaForOriginParams{Origin: s.URL, QuotaSize: bytes}))
	}
	const full = "full: no room for the message: the disk is full: this site has used all the storage that the browser allows it"
	send := func(i int) string {
		return eval[string](b.tab, `outcome(app.channel.send("big %d".padEnd(60_000), { key: "%[1]d" }))`, i)
	}
	b.run(`app.start({}, %q).then(() => app.node.create("spare")).then((spare) => spare.send("x"))`, s.ann.Invite())
	limit(new(24e6))
	saved := 0
	for result := "ok"; result != full; {
		if result = send(saved); result == "ok" {
			saved++
		} else if result != full && !strings.HasPrefix(result, "busy") {
			t.Fatal(result)
		}
		if saved*60_000 > 24e6 {
			t.Fatal("the quota never filled")
		}
	}
	s.ann.Say("ann 0")

	// Far over its quota, the node still opens, reads its log, and can make room.
	limit(new(1.0))
	b.do(chromedp.Reload())
	b.run(`app.start({}).then(async () => { app.channel = await app.node.channel(%q); app.read() })`, s.ann.ID())
	b.until("app.heard.length > 0")
	b.fails(`app.node.channels().then((all) => all.find(({ name }) => name == "spare").leave({ discard: true }))`, "ok")

	limit(nil)
	Eventually(t, "room", func() bool { return send(saved) == "ok" })
	new(inbox).checkAll(s, b, map[string]int{"big": saved + 1, "ann": 1})
}

func TestWebSurvivesDamageToOneCopyOfItsTable(t *testing.T) {
	beginWeb(t)
	s := startSite(t)
	s.cut()
	b := newProfile(t).join(s)
	damage := func(slots ...string) {
		b.run(`app.node.close()`)
		for _, slot := range slots {
			b.until(`outcome(navigator.storage.getDirectory().then(async (root) => {
				const file = await (await (await root.getDirectoryHandle("skein-default")).getFileHandle(%q)).createWritable({ keepExistingData: true });
				await file.write({ type: "write", position: 40, data: "damage" });
				await file.close();
			})).then((result) => result == "ok")`, slot) // once the worker has let go of it
		}
	}
	for i, slot := range []string{"table-a", "table-b"} {
		b.run(`app.channel.send("tab %d")`, i)
		damage(slot)
		b.run(`app.start({})`)
	}
	s.heal()
	b.run(`app.read()`)
	new(inbox).checkAll(s, b, map[string]int{"tab": 2})

	b.do(chromedp.Reload()) // to end the reader
	b.run(`app.start({})`)
	damage("table-a", "table-b")
	b.fails(`skein.open()`, "damaged")
	b.fails(`skein.destroy().then(() => skein.open())`, "ok")
}

// The folder goes in the middle of writes, large and small. A large one asks for more quota before it reaches any sync.
func TestWebNoticesAnEvictionUnderLoad(t *testing.T) {
	beginWeb(t)
	s := startSite(t)
	b := newProfile(t).open(s.URL)
	s.chatter()
	for _, size := range []int{10, 60_000, 10, 60_000} {
		b.run(`app.start({}).then((_) => app.node.join(%q, { fromNow: true })).then((channel) => { app.channel = channel })`, s.ann.Invite())
		b.run(`app.write("x".repeat(%d), 0)`, size)
		b.advance(10)
		Must(chromedp.Call(b.ctx, storage.ClearDataForOrigin, storage.ClearDataForOriginParams{Origin: s.URL, StorageTypes: "all"}))
		Eventually(t, "the node to close", func() bool { return eval[string](b.tab, `app.node.closed.reason?.code ?? ""`) == "storage_lost" })
		b.do(chromedp.Reload())
	}
}

func TestWebTreatsEvictionAsALostFolder(t *testing.T) {
	beginWeb(t)
	s, p := startSite(t), newProfile(t)
	s.ann.Keep("ann 0")
	leader, b := p.join(s), p.join(s)
	b.run(`app.read(), app.channel.send("tab 0").then(({ id }) => app.channel.waitKept(id))`)
	b.until("app.heard.length == 2")
	var in inbox
	in.take(b)
	key := eval[string](b.tab, "app.node.key")

	Must(chromedp.Call(b.ctx, storage.ClearDataForOrigin, storage.ClearDataForOriginParams{Origin: s.URL, StorageTypes: "all"}))
	b.fails(`app.channel.send("never saved")`, "storage_lost")
	leader.fails(`app.channel.send("never saved")`, "storage_lost")
	equal(t, eval[string](b.tab, "app.failures.pop().split(':')[0] + ' ' + app.node.closed.reason.code"), "storage_lost storage_lost")
	b.fails("app.start({})", "storage_lost")

	b.do(chromedp.Reload())
	if eval[string](b.tab, "app.start({})") == key || eval[bool](b.tab, "!!app.channel") {
		t.Fatal("the new node has the old one's key or channel")
	}
	b.run(`app.node.join(%q).then((channel) => (app.channel = channel).sync())`, s.ann.Invite())
	b.fails(fmt.Sprintf(`app.channel.messages({ after: %q }).next()`, in.position), "stale_position")
	b.run(`app.read()`)
	new(inbox).checkAll(s, b, map[string]int{"tab": 1, "ann": 1})
}
