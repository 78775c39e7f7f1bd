package browser

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/tunnel"
)

// The tests whose names begin with TestWeb run the npm package, with no native node behind the page.

const webSource = "../../web"

// viteProject builds the package once, installs its packed file into a fresh copy of testdata/vite, and builds that.
var viteProject = sync.OnceValue(func() string {
	project := filepath.Join(filepath.Dir(binary), "vite")
	Check(os.CopyFS(project, os.DirFS("testdata/vite")))
	npm := func(dir string, args ...string) {
		command := exec.Command("npm", append(args, "--no-audit", "--no-fund")...)
		command.Dir = dir
		if out, err := command.CombinedOutput(); err != nil {
			panic(fmt.Sprintf("npm %v: %v\n%s", args, err, out))
		}
	}
	npm(webSource, "ci")
	npm(webSource, "pack", "--pack-destination", project)
	npm(project, "install", Must(filepath.Glob(filepath.Join(project, "*.tgz")))[0])
	npm(project, "run", "build")
	return project
})

// webTurns bounds how many tests run a Chromium of their own at once.
var webTurns = make(chan struct{}, 4)

func beginWeb(t testing.TB) {
	if test, ok := t.(*testing.T); ok {
		test.Parallel()
	}
	viteProject()
	webTurns <- struct{}{}
	t.Cleanup(func() { <-webTurns })
}

// site serves the Vite project and a tunnel. Ann is a native member of a channel that has keepers.
type site struct {
	*httptest.Server
	t   testing.TB
	ann *Member
	// While refusing is set, no tunnel opens.
	refusing atomic.Bool
	mu       sync.Mutex
	conns    []*lossyConn
}

// lossyConn loses all bytes once it is silenced, as when a laptop has moved to another network.
type lossyConn struct {
	net.Conn
	silenced atomic.Bool
}

func (c *lossyConn) Read(into []byte) (n int, err error) {
	for {
		if n, err = c.Conn.Read(into); err != nil || !c.silenced.Load() {
			return n, err
		}
	}
}

func (c *lossyConn) Write(data []byte) (int, error) {
	if c.silenced.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

type lossyListener struct{ net.Listener }

func (l lossyListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &lossyConn{Conn: conn}, err
}

func startSite(t testing.TB, origins ...string) *site {
	s := newSite(t, origins...)
	s.Start()
	return s
}

func newSite(t testing.TB, origins ...string) *site {
	s := &site{t: t, ann: Join(t, skein.NewInvite("web"))}
	Check(s.ann.AttachFleet(Context(t), StartFleet(t, "").Pass))
	tunnels := tunnel.NewServer(tunnel.Limits{AllowPrivate: func(to netip.AddrPort) bool { return to.Addr().IsLoopback() }, Origins: origins})
	type connKey struct{}
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServer(http.Dir(filepath.Join(viteProject(), "dist"))))
	mux.HandleFunc(tunnel.Path, func(w http.ResponseWriter, r *http.Request) {
		s.mu.Lock()
		s.conns = append(s.conns, r.Context().Value(connKey{}).(*lossyConn))
		s.mu.Unlock()
		if s.refusing.Load() {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		tunnels.ServeHTTP(w, r)
	})
	s.Server = httptest.NewUnstartedServer(mux)
	s.Listener = lossyListener{s.Listener}
	s.Config.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		if secured, ok := c.(*tls.Conn); ok {
			c = secured.NetConn()
		}
		return context.WithValue(ctx, connKey{}, c)
	}
	t.Cleanup(func() {
		s.cut()
		s.Close()
	})
	return s
}

// eachTunnel acts on the connections that have asked for a tunnel since the last call.
func (s *site) eachTunnel(act func(*lossyConn)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, conn := range s.conns {
		act(conn)
	}
	s.conns = nil
}

// cut closes the tunnels, and refuses new ones until heal.
func (s *site) cut() {
	s.refusing.Store(true)
	s.eachTunnel(func(c *lossyConn) { c.Close() })
}

func (s *site) heal() { s.refusing.Store(false) }

// chatter has Ann send "ann 0", "ann 1" and so on, until stop, which returns how many.
func (s *site) chatter() (stop func() int) {
	var stopped atomic.Bool
	count := make(chan int, 1)
	go func() {
		sent := 0
		for ; !stopped.Load(); sent++ {
			s.ann.Say(fmt.Sprint("ann ", sent))
			time.Sleep(20 * time.Millisecond)
		}
		count <- sent
	}()
	stop = sync.OnceValue(func() int {
		stopped.Store(true)
		return <-count
	})
	s.t.Cleanup(func() { stop() })
	return stop
}

// profile is a Chromium of its own, whose storage is on disk and outlasts a kill.
type profile struct {
	t       testing.TB
	dir     string
	options []chromedp.ExecAllocatorOption
	ctx     context.Context
	kill    func()
}

func newProfile(t testing.TB, options ...chromedp.ExecAllocatorOption) *profile {
	p := &profile{t: t, dir: t.TempDir(), options: append(browserOptions(), options...)}
	p.launch()
	t.Cleanup(func() { p.kill() })
	return p
}

func (p *profile) launch() {
	allocator, stop := chromedp.NewExecAllocator(context.Background(), append(slices.Clip(p.options), chromedp.UserDataDir(p.dir), chromedp.ModifyCmdFunc(func(c *exec.Cmd) {
		c.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	}))...)
	p.ctx, _ = chromedp.NewContext(allocator)
	Check(chromedp.Do(p.ctx))
	group := chromedp.FromContext(p.ctx).Browser.Process().Pid
	p.kill = sync.OnceFunc(func() {
		Check(syscall.Kill(-group, syscall.SIGKILL))
		stop()
	})
}

// appTab is a tab with the app of testdata/vite.
type appTab struct {
	tab
	close func()
}

func (p *profile) open(url string) appTab {
	ctx, closeTab := chromedp.NewContext(p.ctx)
	Check(chromedp.Do(ctx))
	deadline, cancel := context.WithTimeout(ctx, 5*time.Minute)
	p.t.Cleanup(cancel)
	b := appTab{tab{p.t, deadline}, closeTab}
	b.do(chromedp.EmulateViewport(1100, 620), chromedp.Navigate(url))
	return b
}

// join opens a tab whose node is in Ann's channel.
func (p *profile) join(s *site) appTab {
	b := p.open(s.URL)
	b.run(`app.start({}, %q)`, s.ann.Invite())
	return b
}

func (b appTab) run(script string, args ...any) {
	b.t.Helper()
	eval[any](b.tab, script, args...)
}

// fails checks how a call's error begins.
func (b appTab) fails(call, want string) {
	b.t.Helper()
	if got := eval[string](b.tab, "outcome(%s)", call); !strings.HasPrefix(got, want) {
		b.t.Fatalf("%s gave %q, not %q", call, got, want)
	}
}

// until waits for a condition, while neither the reader nor the writer fails.
func (b appTab) until(condition string, args ...any) {
	b.t.Helper()
	Eventually(b.t, fmt.Sprintf(condition, args...), func() bool {
		if failures := eval[[]string](b.tab, "app.failures"); len(failures) > 0 {
			b.t.Fatal(failures)
		}
		return eval[bool](b.tab, "(async () => "+condition+")()", args...)
	})
}

// advance waits until the writer has saved more texts, and returns how many it has in all.
func (b appTab) advance(more int) int {
	b.t.Helper()
	b.until("app.saved >= %d", eval[int](b.tab, "app.saved")+more)
	return eval[int](b.tab, "app.saved")
}

// stopWriting ends the writer, and returns how many texts it has sent.
func (b appTab) stopWriting() int {
	b.run("app.stopAt = app.saved + 1")
	b.until("app.saved == app.stopAt")
	return eval[int](b.tab, "app.saved")
}

// inbox is what an app has stored of the log, with its position.
type inbox struct {
	texts    []string
	position string
}

func (in *inbox) take(b appTab) {
	for _, entry := range eval[[]struct{ Position, Text string }](b.tab, "app.heard.splice(0)") {
		in.texts, in.position = append(in.texts, entry.Text), entry.Position
	}
}

// checkAll checks that the tab's reader and Ann get exactly the texts that each name has sent, once and in order.
func (in *inbox) checkAll(s *site, b appTab, sent map[string]int) {
	b.t.Helper()
	total := 0
	for _, count := range sent {
		total += count
	}
	b.until("app.heard.length >= %d", total-len(in.texts))
	// A last message each way follows anything that was sent twice.
	b.run(`app.channel.send("end 0")`)
	s.ann.Hear(total + 1)
	s.ann.Say("end 1")
	b.until(`app.heard.at(-1)?.text == "end 1"`)
	s.ann.Hear(total + 2) // her own message may reach the tab before her log has it
	in.take(b)
	sent["end"] = 2
	for reader, texts := range map[string][]string{"the tab": in.texts, "Ann": Texts(s.ann.Hear(int(s.ann.End().Index)))} {
		if len(texts) != total+2 {
			b.t.Errorf("%s has %d entries, not %d", reader, len(texts), total+2)
		}
		for name, count := range sent {
			got := slices.DeleteFunc(slices.Clone(texts), func(text string) bool { return !strings.HasPrefix(text, name+" ") })
			for i := range count {
				if i >= len(got) || strings.TrimSpace(got[i]) != fmt.Sprint(name, " ", i) {
					b.t.Fatalf("%s lacks %s %d in its place: %.30q", reader, name, i, got[min(i, len(got)):min(i+5, len(got))])
				}
			}
		}
	}
}
