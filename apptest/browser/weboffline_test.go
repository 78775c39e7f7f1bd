package browser

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/s3test"
)

func TestWebTransferOutlastsAFewSecondsOffline(t *testing.T) {
	beginWeb(t)
	s, s3 := startSite(t), s3test.Start(t)
	signer, _ := startSigner(t, s3, s.URL)
	var cut atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(Must(url.Parse(signer)))
	line := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if cut.Load() {
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(w, r)
	}))
	defer line.Close()
	b := newProfile(t).open(s.URL)
	b.run(`app.start({ files: { signer: %q, allow: [%q], token: async () => %q } }, %q)`, line.URL, s3.Origin, s3test.Token, s.ann.Invite())
	setOffline := func(offline bool) {
		Must(chromedp.Call(b.ctx, network.OverrideNetworkState, network.OverrideNetworkStateParams{Offline: offline, DownloadThroughput: -1, UploadThroughput: -1}))
		cut.Store(offline)
	}
	setOffline(true)
	b.run(`void (window.upload = app.node.upload(new Blob(["photo"])).finally(() => { window.endedOffline = !navigator.onLine }))`)
	time.Sleep(4 * time.Second) // four tries take 1.4 s
	setOffline(false)
	b.fails("upload", "ok")
	equal(t, eval[bool](b.tab, "endedOffline"), false)
}
