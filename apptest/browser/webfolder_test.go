package browser

import (
	"testing"
	"time"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/storage"
	"github.com/chromedp/chromedp"

	. "kestrel.example/skein/internal/nodetest"
)

// A second tab's worker makes the folder again at once, with the same names in it.
func TestWebSavesNothingInAFolderThatWasDeletedAndMadeAgain(t *testing.T) {
	beginWeb(t)
	s, p := startSite(t), newProfile(t)
	b, second := p.open(s.URL), p.open(s.URL)
	for range 3 {
		b.run(`app.start({}).then(() => app.node.create("alone")).then((channel) => (app.channel = channel).send("before"))`)
		time.Sleep(3 * time.Second)                                                                     // a worker that is still writing would notice at once
		b.run(`void (FileSystemDirectoryHandle.prototype.getFileHandle = () => new Promise(() => {}))`) // the tab's own look comes too late
		Must(chromedp.Call(b.ctx, storage.ClearDataForOrigin, storage.ClearDataForOriginParams{Origin: s.URL, StorageTypes: "all"}))
		second.do(chromedp.Reload())
		second.run(`navigator.storage.getDirectory().then((root) => root.getDirectoryHandle("skein-default", { create: true }))
			.then((folder) => folder.getFileHandle("table-a", { create: true })).then(() => {})`)
		b.fails(`app.channel.send("never saved")`, "storage_lost")
		b.do(chromedp.Reload())
	}
}

func TestWebDestroySparesAFrozenTabsFolder(t *testing.T) {
	beginWeb(t)
	s, p := startSite(t), newProfile(t)
	frozen, other := p.join(s), p.open(s.URL)
	Must(chromedp.Call(frozen.ctx, page.SetWebLifecycleState, page.SetWebLifecycleStateParams{State: page.SetWebLifecycleStateStateFrozen}))
	Eventually(t, "the frozen tab to give up its turn", func() bool {
		return eval[bool](other.tab, `navigator.locks.query().then(({ held }) => !held.some(({ name }) => name.endsWith(":leader")))`)
	})
	other.fails(`skein.destroy()`, "locked")
	Must(chromedp.Call(frozen.ctx, page.SetWebLifecycleState, page.SetWebLifecycleStateParams{State: page.SetWebLifecycleStateStateActive}))
	frozen.fails(`app.channel.send("after")`, "ok")
	frozen.run(`app.node.close()`)
	other.fails(`skein.destroy()`, "ok")
}

func TestWebReadsItsLogAfterAFirstSendHasFailedOnAFullQuota(t *testing.T) {
	beginWeb(t)
	s := startSite(t)
	s.ann.Keep("ann 0")
	b := newProfile(t).join(s)
	b.run(`app.channel.sync()`)
	Must(chromedp.Call(b.ctx, storage.OverrideQuotaForOrigin, storage.OverrideQuotaForOriginParams{Origin: s.URL, QuotaSize: new(1.0)}))
	b.fails(`app.channel.send("first")`, "full")
	b.do(chromedp.Reload())
	equal(t, eval[int](b.tab, `app.start({}).then(() => app.node.channel(%q)).then((channel) => channel.page()).then((page) => page.length)`, s.ann.ID()), 1)
}

// An interrupted send may have been saved, and only the call knows the key that it has made up.
func TestWebAnInterruptedCallOutlastsAFailedTakeover(t *testing.T) {
	beginWeb(t)
	s, p := startSite(t), newProfile(t)
	leader, b := p.join(s), p.open(s.URL)
	b.run(`void (window.RealWorker = Worker, window.tries = 0, window.Worker = function () { tries++; throw new Error("out of reach") })`)
	b.run(`app.start({})`) // the other tab runs the node
	b.run(`app.channel.send("before").then(({ id }) => app.channel.waitKept(id))`)
	s.cut()
	b.run(`app.channel.send("offline").then(({ id }) => { window.waiting = app.channel.waitKept(id); return app.channel.status() })`)
	leader.close()
	b.run(`tries = 0`)
	b.until("tries >= 3")
	b.fails(`app.channel.status()`, "start_failed")
	b.run(`void (window.Worker = RealWorker)`)
	s.heal()
	b.fails("waiting", "ok")
}

// Any call that a worker makes during the deletion may hang. This one says nothing at all, and the tab that ran the node has gone.
func TestWebNoticesAnEvictionThoughItsWorkerHangs(t *testing.T) {
	beginWeb(t)
	s, p := startSite(t), newProfile(t)
	leader, b := p.join(s), p.open(s.URL)
	b.run(`void (window.Worker = class { postMessage() {} terminate() {} })`)
	b.run(`app.start({})`)
	leader.close()
	Must(chromedp.Call(b.ctx, storage.ClearDataForOrigin, storage.ClearDataForOriginParams{Origin: s.URL, StorageTypes: "all"}))
	Eventually(t, "the node to close", func() bool { return eval[string](b.tab, `app.node.closed.reason?.code ?? ""`) == "storage_lost" })
}
