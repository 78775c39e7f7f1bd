package browser

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"image"
	"image/png"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/storage"
	"github.com/chromedp/chromedp"

	"kestrel.example/skein"
	"kestrel.example/skein/files"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/s3test"
)

// serveCommand runs a command until the test ends, and returns the URL that it prints.
func serveCommand(t *testing.T, command *exec.Cmd) string {
	var out Output
	command.Stdout, command.SysProcAttr = &out, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	Check(command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	return out.Await(t, `http://[\d.]+:\d+\b`)
}

// startSigner runs "skein signer" for a web app's origin, and returns its URL and the file with its token.
func startSigner(t *testing.T, s3 s3test.Server, origin string) (url, tokenFile string) {
	tokenFile = filepath.Join(t.TempDir(), "token")
	Check(os.WriteFile(tokenFile, []byte(s3test.Token), 0o600))
	signer := exec.Command(binary, "signer", "--bucket", s3.Bucket, "--token-file", tokenFile, "--listen", Loopback, "--origin", origin)
	signer.Env = []string{"AWS_ACCESS_KEY_ID=" + s3test.AccessKey, "AWS_SECRET_ACCESS_KEY=" + s3test.SecretKey}
	return serveCommand(t, signer), tokenFile
}

func filesClient(t *testing.T, s3 s3test.Server) *files.Client {
	return Must(files.New(files.Config{Dir: t.TempDir(), Signer: s3.Signer, Allow: []string{s3.Origin}, Token: func() string { return s3test.Token }}))
}

func download(t *testing.T, client *files.Client, ref string) []byte {
	path := filepath.Join(t.TempDir(), "photo")
	Check(client.Download(Context(t), Must(files.ParseRef(ref)), path, nil))
	return Must(os.ReadFile(path))
}

// It runs under Vite's development server, so the tunnel is on another origin.
func TestWebCallsOfTheAPI(t *testing.T) {
	beginWeb(t)
	address := lastingAddress()
	vite := exec.Command("node", "node_modules/vite/bin/vite.js", "--host", "127.0.0.1", "--port", strings.Split(address, ":")[1], "--strictPort")
	vite.Dir, vite.Env = viteProject(), append(os.Environ(), "NO_COLOR=1")
	url := serveCommand(t, vite)
	s := startSite(t, url)
	b := newProfile(t).open(url)
	b.run(`window.options = { tunnel: "wss://%s", key: new Uint8Array(32).fill(7) }`, s.Listener.Addr())

	b.fails(`skein.open({ tunnel: "https://example.org" })`, "bad_request")
	b.fails(`skein.open({ key: new Uint8Array(5) })`, "bad_request")
	b.fails(`skein.open({ key: "32" })`, "bad_request") // not 32 zeros
	b.fails(`skein.open({ signal: AbortSignal.timeout(1) })`, "TimeoutError")
	b.fails(`skein.destroy()`, "ok")
	key := eval[string](b.tab, `app.start(options, %q)`, s.ann.Invite())
	b.fails(`skein.open({ key: new Uint8Array(32) })`, "wrong_key")
	b.fails(`skein.destroy()`, "locked")
	b.fails(`app.node.join("no invite")`, "bad_invite")
	b.fails(`app.node.channel("../node")`, "not_found")
	b.fails(`app.node.channel("..")`, "not_found")
	b.fails(`app.node.upload(new Blob(["x"]))`, "no_file_store")
	b.fails(`app.channel.send(new Uint8Array(65_537))`, "too_large")
	b.fails(`app.channel.send({ text: "hi" })`, "bad_request")
	b.fails(`app.channel.send("aborted", { signal: AbortSignal.abort() })`, "AbortError")
	b.fails(`app.channel.messages({ after: "nonsense" }).next()`, "bad_request")
	b.fails(`app.channel.messages({ signal: AbortSignal.timeout(50) }).next()`, "TimeoutError")

	question := s.ann.Say("Noodles?")
	equal(t, eval[string](b.tab, `app.channel.messages().next().then(({ value }) => value.id + value.author + value.text)`), fmt.Sprint(question.String(), s.ann.Node.Key().String(), "Noodles?"))
	b.run(`app.channel.send("Jä", { key: 'ü "1"', answers: [%q] }).then(({ id }) => app.channel.waitConfirmed(id))`, question)
	equal(t, eval[bool](b.tab, `app.channel.send("Jä", { key: 'ü "1"', answers: [%q] }).then((sent) => sent.alreadySent)`, question), true)
	b.fails(`app.channel.send("Nein", { key: 'ü "1"' })`, "key_reused")
	b.run(`Promise.all([new Uint8Array([0, 255]), ..."abcdef"].map((payload) => app.channel.send(payload)))`)
	equal(t, strings.Join(Texts(s.ann.Hear(9)), " "), "Noodles? Jä \x00\xff a b c d e f")
	equal(t, s.ann.Hear(2)[1].Author.String(), key)

	b.until(`(await app.channel.status()).messages == 9`)
	equal(t, eval[string](b.tab, `app.channel.page({ limit: 2 }).then(([e]) => app.channel.page({ before: e.position, limit: 5 })).then((page) => page.map((e) => e.payload).join("|"))`), "0,255|97|98|99|100")
	b.until(`(await app.channel.preview({ limit: 1 }))[0]?.text == "f"`)
	b.run(`(async () => { for await (const status of app.channel.watch()) if (status.synced && !status.catchingUp) break })()`)
	b.run(`void app.channel.ephemerals().next().then(({ value }) => { window.typing = value.text })`)
	Eventually(t, "an ephemeral message", func() bool {
		_ = s.ann.SendEphemeral([]byte("typing")) // it may be lost or refused, and is sent again
		return eval[bool](b.tab, `window.typing == "typing"`)
	})

	b.run(`void (window.waiting = app.channel.status().then(({ end }) => app.channel.messages({ after: end }).next()))`)
	b.run(`app.node.close()`)
	b.fails(`waiting`, "closed")
	b.fails(`skein.open({ key: new Uint8Array(32) })`, "wrong_key")
	b.fails(`skein.destroy()`, "ok")
	equal(t, eval[bool](b.tab, `app.start({}).then((key) => key != %q && !app.channel)`, key), true)
}

// A browser cannot look a name up, so its tunnel does. This site has TLS, as a real one would.
func TestWebMeetsAMemberThroughANamedIntroducer(t *testing.T) {
	beginWeb(t)
	s, conn := newSite(t), Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	t.Cleanup(func() { conn.Close() })
	go func() { _ = skein.ServeIntroducer(t.Context(), conn) }()
	s.StartTLS()
	pin := sha256.Sum256(s.Certificate().RawSubjectPublicKeyInfo)
	b := newProfile(t, chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(pin[:]))).open(s.URL)
	b.run(`app.start({ introducers: ["localhost:%d"] }).then(async () => { app.channel = await app.node.create("no keepers") })`, conn.LocalAddr().(*net.UDPAddr).Port)
	s.ann = Join(t, Must(skein.ParseInvite(eval[string](b.tab, "app.channel.invite()"))))
	s.ann.Say("ann 0")
	b.run(`app.read(), app.channel.send("tab 0").then(({ id }) => app.channel.waitConfirmed(id))`)
	new(inbox).checkAll(s, b, map[string]int{"tab": 1, "ann": 1})
}

func TestWebTabAndNativeNodeExchangeAPhoto(t *testing.T) {
	beginWeb(t)
	s, s3 := startSite(t), s3test.Start(t)
	signer, _ := startSigner(t, s3, s.URL)
	client, p := filesClient(t, s3), newProfile(t)
	options := fmt.Sprintf(`{ files: { signer: %q, allow: [%q], token: async () => %q } }`, signer, s3.Origin, s3test.Token)
	p.open(s.URL).run(`app.start(%s, %q)`, options, s.ann.Invite())
	b := p.open(s.URL) // its files pass through the other tab's worker
	b.run(`app.start(%s)`, options)
	b.run(`window.hash = async (blob) => new Uint8Array(await crypto.subtle.digest("SHA-256", await blob.arrayBuffer())).toHex()`)

	b.run(`window.photo = new Blob(Array.from({ length: 50 }, () => crypto.getRandomValues(new Uint8Array(60_000))))`)
	b.run(`Promise.all([app.node.upload(photo).then((ref) => app.channel.send(ref)), app.channel.send("meanwhile")])`)
	texts := Texts(s.ann.Hear(2))
	equal(t, texts[0], "meanwhile")
	equal(t, fmt.Sprintf("%x", sha256.Sum256(download(t, client, texts[1]))), eval[string](b.tab, "hash(photo)"))

	photo := make([]byte, 5_000_000)
	rand.Read(photo)
	ref := Must(client.Put(Context(t), bytes.NewReader(photo), nil))
	s.ann.Say(ref.String())
	b.run(`app.read()`)
	b.until("app.heard.length == 3")
	const fetch = `app.node.download(app.heard[2].text)`
	equal(t, eval[string](b.tab, fetch+".then(hash)"), fmt.Sprintf("%x", sha256.Sum256(photo)))

	Check(s3.Do("PUT", "/"+ref.ID()+"/2", []byte("in the middle of the reply")))
	b.fails(fetch, "file_damaged")
	b.fails(`app.node.upload(new Blob([new Uint8Array(50_000_001)]))`, "too_large")
	b.fails(fmt.Sprintf(`skein.open({ folder: "other", files: { ...%s.files, allow: ["http://127.0.0.1:1"] } }).then((node) => node.upload(photo))`, options), "host_not_allowed")
	b.fails(fmt.Sprintf(`skein.open({ folder: "third", files: { ...%s.files, signer: %q } }).then((node) => node.upload(photo))`, options, s3.Signer), "file_store_unavailable")
}

// The command is the last of "npm run demo".
func TestWebChatPageRunsFromStaticFiles(t *testing.T) {
	beginWeb(t)
	s3, address := s3test.Start(t), lastingAddress()
	signer, tokenFile := startSigner(t, s3, "http://"+address)
	introducer := lastingAddress()
	portsTried.Add(3) // the keepers'
	url := serveCommand(t, exec.Command(binary, "fleet", "local", t.TempDir(), "--listen", introducer, "--web", webSource+"/site", "--http", address,
		"--files-signer", signer, "--files-allow", s3.Origin, "--files-token-file", tokenFile))

	p := newProfile(t)
	b := p.open(url)
	b.shows("#empty", "Start a channel")
	b.click("#create")
	b.write("#create-dialog [name=title]", "Lunch\r")
	b.shows("#title", "Lunch")
	b.click("#text") // the dialog stays until the keepers have the channel
	b.say("Noodles?")
	b.shows("#log .tick", "✓✓")
	var photo bytes.Buffer
	Check(png.Encode(&photo, image.NewGray(image.Rect(0, 0, 300, 200))))
	b.pick(photo.Bytes())
	b.shows("#log .tick", "✓✓✓|✓✓✓")
	b.click("#invite")
	b.shows("#invite-text", "skein")
	invite := Must(skein.ParseInvite(b.texts("#invite-text")))

	// The keepers have the channel, so Bob reads it while no browser runs.
	p.kill()
	bob := Join(t, invite)
	texts := textsOf(bob, 2)
	equal(t, texts[0], "Noodles?")
	equal(t, string(download(t, filesClient(t, s3), texts[1])), photo.String())
	bob.Keep(post("Bob", "Yes"))

	p.launch()
	b = p.open(url)
	b.shows("#log", "Yes")
	b.click("#log .attachment")
	b.sees("#log canvas")
	b.picture("static-page")

	second := p.open(url)
	second.shows("#log", "Yes")
	b.close()
	second.say("At noon")
	equal(t, textsOf(bob, 4)[3], "At noon")

	// After an eviction the page reloads itself, as a new member.
	reloads := chromedp.Events(second.ctx, page.LoadEventFired)
	Must(chromedp.Call(second.ctx, storage.ClearDataForOrigin, storage.ClearDataForOriginParams{Origin: url, StorageTypes: "all"}))
	bob.Say(post("Bob", "This cannot be stored"))
	for _, err := range reloads {
		Check(err)
		break
	}
	second.shows("#empty", "Start a channel")
}

// BenchmarkWebLoad times the first message from the start of a page's load. The first round is cold: it compiles and joins.
// In each later one, the page is loaded again and reads a message that came while it was closed.
func BenchmarkWebLoad(b *testing.B) {
	beginWeb(b)
	s, p := startSite(b), newProfile(b)
	var in inbox
	var times []float64
	load := func() {
		news := fmt.Sprint("news ", len(times))
		s.ann.Keep(news)
		tab := p.open(s.URL)
		tab.run(`app.start({}, %q).then(() => { window.openAt = performance.now(); app.read(%q || undefined) })`, s.ann.Invite(), in.position)
		tab.until("app.firstAt > 0")
		in.take(tab)
		equal(b, in.texts[len(times)], news)
		times = append(times, eval[float64](tab.tab, "app.firstAt"))
		b.Logf("open after %.0f ms, the new message after %.0f ms", eval[float64](tab.tab, "openAt"), times[len(times)-1])
		tab.do(chromedp.Navigate("about:blank"))
		tab.close()
	}
	for load(); b.Loop(); {
		load()
	}
	b.ReportMetric(times[0], "cold-ms")
	b.ReportMetric(slices.Max(times[1:]), "slowest-warm-ms")
}

// BenchmarkWebCatchUp times a newcomer's reading of 5,000 messages, and then its own sends, one at a time.
func BenchmarkWebCatchUp(b *testing.B) {
	const backlog, sends = 5000, 100
	beginWeb(b)
	s := startSite(b)
	s.ann.Keep(slices.Repeat([]string{strings.Repeat("x", 100)}, backlog)...)
	for b.Loop() {
		p := newProfile(b)
		tab := p.join(s)
		tab.run("app.read()")
		tab.until("app.heard.length >= %d", backlog)
		b.ReportMetric(backlog/eval[float64](tab.tab, "(performance.now() - app.firstAt) / 1000"), "messages/s")
		start := time.Now()
		tab.run(`Promise.all(Array.from({ length: %d }, () => app.channel.send("x")))`, sends)
		b.ReportMetric(float64(time.Since(start).Milliseconds())/sends, "ms/send")
		p.kill()
	}
}
