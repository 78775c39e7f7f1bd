package browser

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/storage"
	"github.com/chromedp/chromedp"

	. "kestrel.example/skein/internal/nodetest"
)

// storedBytes is a script that gives the size of all the files in the default folder.
const storedBytes = `navigator.storage.getDirectory().then((root) => root.getDirectoryHandle("skein-default"))
	.then((folder) => Array.fromAsync(folder.values(), (file) => file.getFile())).then((files) => files.reduce((sum, { size }) => sum + size, 0), () => 0)`

// relaunch starts the browser again, after change has had its folder.
func (p *profile) relaunch(change func()) {
	p.kill()
	change()
	p.launch()
}

// On a full disk Chromium soon cannot find any file, and it then leaks the lock of each that is closed.
func TestWebGoesOnAfterAFullDisk(t *testing.T) {
	beginWeb(t)
	s, p := startSite(t), newProfile(t)
	p.relaunch(func() {
		if err := syscall.Mount("none", p.dir, "tmpfs", 0, "size=100m"); err != nil {
			t.Skip("a small disk needs root: ", err)
		}
		t.Cleanup(func() { Check(syscall.Unmount(p.dir, syscall.MNT_DETACH)) })
	})
	s.cut()
	leader, b := p.join(s), p.join(s)
	b.run(`app.channel.send("tab 0")`)
	ballast := filepath.Join(p.dir, "ballast")
	Eventually(t, "the browser to lose sight of its files", func() bool {
		_ = exec.Command("sh", "-c", `cat /dev/zero >>"$0"`, ballast).Run() // it ends with an error
		return eval[bool](b.tab, `navigator.storage.getDirectory().then(async (root) => {
			// Chromium crashes if a new name fits into its database and the folder's time then does not. This name never fits.
			await root.getFileHandle(crypto.randomUUID().repeat(300), { create: true }).catch(() => {});
			return root.getDirectoryHandle("skein-default").then(() => false, () => true);
		})`)
	})
	fullAtWorst := func(call string) { // the browser may free a little room at any time
		if got := eval[string](b.tab, "outcome(%s)", call); got != "ok" && !strings.HasPrefix(got, "full") {
			t.Fatalf("%s gave %q", call, got)
		}
	}
	fullAtWorst(`app.channel.send("tab 1", { key: "1" })`)
	leader.close()
	fullAtWorst(`app.channel.status()`)

	Check(os.Remove(ballast))
	Eventually(t, "room", func() bool { return eval[string](b.tab, `outcome(app.channel.send("tab 1", { key: "1" }))`) == "ok" })
	s.heal()
	b.run(`app.read()`)
	new(inbox).checkAll(s, b, map[string]int{"tab": 2})

	key := eval[string](b.tab, "app.node.key")
	b.fails(`app.node.close().then(() => skein.destroy())`, "ok")
	equal(t, eval[int](b.tab, storedBytes), 0)
	equal(t, eval[string](b.tab, "app.start({})") == key, false)
}

// Only the site's files go, so its locks stay: those of the tabs, and the leaked ones of the files.
func TestWebLearnsThatItsFilesAloneAreDeleted(t *testing.T) {
	beginWeb(t)
	s, p := startSite(t), newProfile(t)
	tabs := []appTab{p.join(s), p.join(s)}
	Must(chromedp.Call(tabs[0].ctx, storage.ClearDataForOrigin, storage.ClearDataForOriginParams{Origin: s.URL, StorageTypes: "file_systems"}))
	for _, b := range tabs {
		b.fails(`app.channel.send("never saved")`, "storage_lost")
	}
	equal(t, eval[int](tabs[0].tab, storedBytes), 0) // no worker has stored the key again
	b := p.join(s)
	b.run(`app.read(), app.channel.send("tab 0")`)
	new(inbox).checkAll(s, b, map[string]int{"tab": 1})
	b.fails(`app.node.close().then(() => skein.destroy())`, "ok")
	equal(t, eval[int](b.tab, storedBytes), 0)
	b.fails(`app.start({})`, "ok")
}

func TestWebTabWithADialogHoldsUpNoOther(t *testing.T) {
	beginWeb(t)
	s, p := startSite(t), newProfile(t)
	leader, asking, b := p.join(s), p.join(s), p.join(s)
	asking.do()
	dialogs := chromedp.Events(asking.ctx, page.JavascriptDialogOpening)
	asking.run(`void setTimeout(confirm)`)
	for _, err := range dialogs {
		Check(err)
		break
	}
	leader.close()
	b.run(`void app.channel.send("tab 0")`)
	equal(t, Texts(s.ann.Hear(1))[0], "tab 0")
}

func TestWebSaysWhyItCannotOpenWhereNoDataMayBeStored(t *testing.T) {
	beginWeb(t)
	s, p := startSite(t), newProfile(t)
	p.relaunch(func() {
		const block = 2
		settings := map[string]any{"profile": map[string]any{"default_content_setting_values": map[string]any{"cookies": block}}}
		Check(os.MkdirAll(filepath.Join(p.dir, "Default"), 0o700))
		Check(os.WriteFile(filepath.Join(p.dir, "Default", "Preferences"), Must(json.Marshal(settings)), 0o600))
	})
	b := p.open(s.URL)
	b.fails(`skein.open()`, "unsupported")
	b.fails(`skein.destroy()`, "unsupported")
}
