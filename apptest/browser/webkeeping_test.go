package browser

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path"
	"syscall"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

// The fleet is paused, and the browser is killed just as the node has made the channel.
func TestWebChatPageHasAChannelKeptThatItMadeDuringAnOutage(t *testing.T) {
	beginWeb(t)
	address, introducer := lastingAddress(), lastingAddress()
	portsTried.Add(3) // the keepers'
	fleet := exec.Command(binary, "fleet", "local", t.TempDir(), "--listen", introducer, "--web", webSource+"/site", "--http", address)
	url := serveCommand(t, fleet)
	p := newProfile(t)
	b := p.open(url)
	b.shows("#empty", "Start a channel")
	Check(fleet.Process.Signal(syscall.SIGSTOP))
	b.run(`import("/page/skein/node.js").then(({ SkeinNode: { prototype } }) => {
		const { fetch } = prototype;
		prototype.fetch = function (path, init) {
			const response = fetch.call(this, path, init);
			return init.method == "POST" && path == "/v1/channels" ? new Promise(() => {}) : response; // the reply is lost
		};
	})`)
	b.click("#create")
	b.write("#create-dialog [name=title]", "Lunch\r")
	b.shows("#channels .name", "Lunch")
	p.kill()
	Check(fleet.Process.Signal(syscall.SIGCONT))

	p.launch()
	b = p.open(url)
	b.shows("#title", "Lunch")
	b.say("Noodles?")
	b.shows("#log .tick", "✓✓✓")
	b.click("#invite")
	b.shows("#invite-text", "skein")
	invite := Must(skein.ParseInvite(b.texts("#invite-text")))
	p.kill()
	hears(t, Join(t, invite), "Noodles?")
}

func TestWebChatPageReportsNoFaultWhileItsNodeIsDownloading(t *testing.T) {
	beginWeb(t)
	files, arrives := http.FileServer(http.Dir(webSource+"/site")), make(chan struct{})
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch path.Base(r.URL.Path) {
		case "config.json":
			_, _ = io.WriteString(w, "{}")
			return
		case "skein.wasm":
			select {
			case <-arrives:
			case <-t.Context().Done():
			}
		}
		files.ServeHTTP(w, r)
	}))
	t.Cleanup(site.Close)
	b := newProfile(t).open(site.URL)
	time.Sleep(3 * time.Second) // longer than a running node may take to answer
	equal(t, b.texts("#problem, #starting"), "Starting…")
	close(arrives)
	b.shows("#empty", "Start a channel")
}
