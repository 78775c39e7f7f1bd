package files_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/skein/files"
	"kestrel.example/skein/internal/format/filesign"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/s3test"
)

const mib = 1 << 20

// stream returns the same random bytes on each call.
func stream(size int64) io.Reader { return io.LimitReader(rand.NewChaCha8([32]byte{1}), size) }

func content(size int64) []byte { return Must(io.ReadAll(stream(size))) }

// device is a client that counts its requests to the object store by method.
type device struct {
	*files.Client
	dir        string
	puts, gets atomic.Int64
	// before, if set, sees each request first, and may fail it.
	before func(*http.Request) error
}

func (d *device) RoundTrip(r *http.Request) (*http.Response, error) {
	if d.before != nil {
		if err := d.before(r); err != nil {
			return nil, err
		}
	}
	switch r.Method {
	case http.MethodPut:
		d.puts.Add(1)
	case http.MethodGet:
		d.gets.Add(1)
	}
	return http.DefaultTransport.RoundTrip(r)
}

func configFor(s s3test.Server, dir string) files.Config {
	return files.Config{Dir: dir, Signer: s.Signer, Allow: []string{s.Origin}, Token: func() string { return s3test.Token }}
}

func newDevice(t testing.TB, s s3test.Server, changes ...func(*files.Config)) *device {
	d := new(device)
	config := configFor(s, t.TempDir())
	config.Transport = d
	for _, change := range changes {
		change(&config)
	}
	d.Client, d.dir = Must(files.New(config)), config.Dir
	return d
}

func (d *device) put(t testing.TB, size int64) files.Ref {
	return Must(d.Put(Context(t), stream(size), nil))
}

func (d *device) wantFile(t *testing.T, ref files.Ref, want []byte) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	Check(d.Download(Context(t), Must(files.ParseRef(ref.String())), path, nil))
	if got := Must(os.ReadFile(path)); !bytes.Equal(got, want) {
		t.Fatalf("downloaded %d bytes that are not the %d uploaded", len(got), len(want))
	}
	wantEmpty(t, d.dir)
}

func (d *device) wantFailure(t *testing.T, ref files.Ref, want error) {
	t.Helper()
	dir := t.TempDir()
	wantError(t, d.Download(Context(t), ref, filepath.Join(dir, "file"), nil), want)
	wantEmpty(t, dir)
}

func wantError(t *testing.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func wantEmpty(t *testing.T, dir string) {
	t.Helper()
	if left := Must(os.ReadDir(dir)); len(left) > 0 {
		t.Fatalf("files were left behind: %v", left)
	}
}

// TestWithS3 shares one server, which takes seconds to start.
func TestWithS3(t *testing.T) {
	s := s3test.Start(t)
	for name, test := range map[string]func(*testing.T, s3test.Server){
		"round trips": roundTrips, "ranges": ranges, "progress": progressRises, "damage": damage, "forged references": forgedRefs,
		"size limits": sizeLimits, "write access": writeAccess, "killed upload": killedUpload, "killed download": killedDownload,
		"interrupted upload": interruptedUpload, "flaky network": flakyNetwork, "concurrent calls": concurrentCalls,
		"two clients on one folder": twoClients, "constant memory": constantMemory, "text during an upload": textDuringUpload,
		"killed download of a file that then goes": killedDownloadOfALostFile,
		"two folders and one path":                 twoFoldersOnePath, "two names of one path": twoNamesOfOnePath,
	} {
		t.Run(name, func(t *testing.T) { test(t, s) })
	}
}

func roundTrips(t *testing.T, s s3test.Server) {
	sizes := []int64{0, 1, 64 << 10, mib, 3_000_000}
	for size := int64(mib - 354); size <= mib-350; size++ { // the encrypted file crosses the end of its first part here
		sizes = append(sizes, size)
	}
	for _, size := range sizes {
		sender := newDevice(t, s)
		ref := sender.put(t, size)
		if ref.Size() != size || len(ref.String()) != 108 {
			t.Fatalf("%d bytes gave the reference %v, of size %d", size, ref, ref.Size())
		}
		wantEmpty(t, sender.dir)
		newDevice(t, s).wantFile(t, ref, content(size))
	}
}

func ranges(t *testing.T, s s3test.Server) {
	want, reader := content(12*mib), newDevice(t, s)
	file := Must(reader.Open(Context(t), newDevice(t, s).put(t, 12*mib)))
	got := make([]byte, 1000)
	Must(file.ReadAt(got, 6*mib+mib/2))
	if !bytes.Equal(got, want[6*mib+mib/2:][:1000]) || reader.gets.Load() != 5 { // the last 64 KiB of this file lie across two parts
		t.Fatalf("a range is wrong, or took %d requests and not 5: the index, and parts 0, 6, 11 and 12", reader.gets.Load())
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		from := random.IntN(len(want))
		got := Must(io.ReadAll(io.NewSectionReader(file, int64(from), random.Int64N(2*mib)+1)))
		if len(got) == 0 || !bytes.HasPrefix(want[from:], got) {
			t.Fatalf("the %d bytes at %d are wrong", len(got), from)
		}
	}
}

func progressRises(t *testing.T, s s3test.Server) {
	var seen []int64
	record := func(done, total int64) { seen = append(seen, done, total) }
	d := newDevice(t, s)
	ref := Must(d.Put(Context(t), stream(3e6), record))
	Check(d.Download(Context(t), ref, filepath.Join(t.TempDir(), "file"), record))
	if once := []int64{0, 3e6, mib, 3e6, 2 * mib, 3e6, 3e6, 3e6}; !slices.Equal(seen, slices.Concat(once, once)) {
		t.Fatalf("progress was %v", seen)
	}
}

func damage(t *testing.T, s s3test.Server) {
	d := newDevice(t, s)
	for _, object := range []string{"index", "0", "1", "2"} {
		ref := d.put(t, 3e6)
		path := "/" + ref.ID() + "/" + object
		original := fetch(t, s, ref, object)
		flipped := slices.Clone(original)
		flipped[len(flipped)/2] ^= 1
		for _, wrong := range [][]byte{flipped, original[:len(original)-1], append(slices.Clone(original), 0), {}} {
			Check(s.Do(http.MethodPut, path, wrong))
			d.wantFailure(t, ref, files.ErrDamaged)
		}
		Check(s.Do(http.MethodDelete, path, nil))
		d.wantFailure(t, ref, files.ErrMissing)
		Check(s.Do(http.MethodPut, path, original))
		d.wantFile(t, ref, content(3e6))
	}
}

// forgedRefs changes each byte of a reference in turn.
func forgedRefs(t *testing.T, s s3test.Server) {
	d := newDevice(t, s)
	raw := Must(base64.RawURLEncoding.DecodeString(strings.TrimPrefix(d.put(t, 100).String(), files.RefPrefix)))
	for i := range raw {
		forged := slices.Clone(raw)
		forged[i] ^= 1
		want := files.ErrDamaged
		if i < 16 {
			want = files.ErrMissing
		} else if i >= 64 && i < 68 {
			want = files.ErrTooLarge
		}
		d.wantFailure(t, Must(files.ParseRef(files.RefPrefix+base64.RawURLEncoding.EncodeToString(forged))), want)
	}
}

func sizeLimits(t *testing.T, s s3test.Server) {
	small := newDevice(t, s, func(c *files.Config) { c.MaxSize = 1000 })
	smallSigner := newDevice(t, s, func(c *files.Config) { c.Signer = s.StartSigner(t, 1000) })
	for _, d := range []*device{small, smallSigner} {
		_, err := d.Put(Context(t), stream(1001), nil)
		wantError(t, err, files.ErrTooLarge)
		wantEmpty(t, d.dir)
	}
	small.wantFailure(t, newDevice(t, s).put(t, 1001), files.ErrTooLarge)
	if requests := small.puts.Load() + small.gets.Load() + smallSigner.puts.Load(); requests != 0 {
		t.Fatalf("files over the limit caused %d requests to the store", requests)
	}
	small.wantFile(t, smallSigner.put(t, 1000), content(1000))
}

func send(t *testing.T, method, url string, body []byte) (status int, reply []byte) {
	request := Must(http.NewRequestWithContext(Context(t), method, url, bytes.NewReader(body)))
	if method == http.MethodPost {
		request.Header.Set("Authorization", "Bearer "+s3test.Token)
	}
	response := Must(http.DefaultClient.Do(request))
	defer response.Body.Close()
	return response.StatusCode, Must(io.ReadAll(response.Body))
}

func ask(t *testing.T, s s3test.Server, request filesign.Request) (status int, url string) {
	status, body := send(t, http.MethodPost, s.Signer, Must(json.Marshal(request)))
	var reply filesign.Reply
	if status == http.StatusOK {
		Check(json.Unmarshal(body, &reply))
	}
	return status, reply.URL
}

func fetch(t *testing.T, s s3test.Server, ref files.Ref, object string) []byte {
	part := map[string]int64{"index": filesign.Index, "1": 1, "2": 2}[object]
	_, url := ask(t, s, filesign.Request{Method: http.MethodGet, File: ref.ID(), Part: part})
	_, body := send(t, http.MethodGet, url, nil)
	return body
}

func writeAccess(t *testing.T, s s3test.Server) {
	d := newDevice(t, s)
	ref := d.put(t, 1000)
	if stored := fetch(t, s, ref, "0"); len(stored) < 1000 || bytes.Contains(stored, content(16)) {
		t.Fatal("the stored file is not encrypted")
	}
	secret := []byte("another secret")
	own := filesign.FileID(secret).String()
	for _, c := range []struct {
		request filesign.Request
		status  int
	}{
		{filesign.Request{Method: "PUT", File: ref.ID(), Length: 5, Secret: secret}, 403},
		{filesign.Request{Method: "DELETE", File: ref.ID()}, 400},
		{filesign.Request{Method: "GET", File: "../" + ref.ID()}, 400},
		{filesign.Request{Method: "PUT", File: own, Secret: secret}, 400},
		{filesign.Request{Method: "PUT", File: own, Length: mib + 1, Secret: secret}, 400},
		{filesign.Request{Method: "PUT", File: own, Part: 1 << 50, Length: 5, Secret: secret}, 413},
	} {
		if status, _ := ask(t, s, c.request); status != c.status {
			t.Errorf("%+v got status %d, want %d", c.request, status, c.status)
		}
	}
	_, url := ask(t, s, filesign.Request{Method: "PUT", File: own, Length: 5, Secret: secret})
	for body, want := range map[string]int{"12345": 200, "123456": 403} {
		if status, _ := send(t, http.MethodPut, url, []byte(body)); status != want {
			t.Errorf("a URL for 5 bytes answered %d bytes with status %d", len(body), status)
		}
	}
	newDevice(t, s, func(c *files.Config) { c.Token = func() string { return "wrong" } }).wantFailure(t, ref, files.ErrRefused)
	d.wantFile(t, ref, content(1000))
}

// childJob tells a child process what to transfer. With no Ref it uploads.
type childJob struct {
	Server         s3test.Server
	Dir, Ref, Path string
}

const killedSize = 8*mib + 1000 // nine parts

// TestMain lets the test binary be a child that stops halfway through a transfer, and waits to be killed.
func TestMain(m *testing.M) {
	var job childJob
	if json.Unmarshal([]byte(os.Getenv("FILES_TEST_CHILD")), &job) != nil {
		os.Exit(m.Run())
	}
	halt := func(done, _ int64) {
		if done == 4*mib {
			fmt.Println("halfway")
			time.Sleep(time.Minute)
			os.Exit(1)
		}
	}
	client := Must(files.New(configFor(job.Server, job.Dir)))
	if job.Ref == "" {
		Must(client.Put(context.Background(), stream(killedSize), halt))
	} else {
		Check(client.Download(context.Background(), Must(files.ParseRef(job.Ref)), job.Path, halt))
	}
}

// killHalfway returns a new client on the folder that the killed process has left.
func killHalfway(t *testing.T, job childJob) *device {
	job.Dir = t.TempDir()
	child := exec.CommandContext(Context(t), os.Args[0])
	child.Env, child.Stderr = append(os.Environ(), "FILES_TEST_CHILD="+string(Must(json.Marshal(job)))), os.Stderr
	out := bufio.NewReader(Must(child.StdoutPipe()))
	Check(child.Start())
	Must(out.ReadString('\n'))
	Check(child.Process.Kill())
	_ = child.Wait()
	return newDevice(t, job.Server, func(c *files.Config) { c.Dir = job.Dir })
}

// spoil changes one byte of the only file in dir.
func spoil(dir string, offset int) {
	path := filepath.Join(dir, Must(os.ReadDir(dir))[0].Name())
	data := Must(os.ReadFile(path))
	data[offset] ^= 1
	Check(os.WriteFile(path, data, 0o600))
}

func killedUpload(t *testing.T, s s3test.Server) {
	// A damaged secret, key or encrypted byte on the local disk makes the upload start again.
	for spoiled, wantPuts := range map[int]int64{-1: 6, 0: 10, 40: 10, 6 * mib: 10} {
		d := killHalfway(t, childJob{Server: s})
		if spoiled >= 0 {
			spoil(d.dir, spoiled)
		}
		d.wantFile(t, d.put(t, killedSize), content(killedSize))
		if d.puts.Load() != wantPuts {
			t.Errorf("with byte %d spoiled, the retry wrote %d objects, want %d", spoiled, d.puts.Load(), wantPuts)
		}
	}
}

func killedDownload(t *testing.T, s s3test.Server) {
	ref := newDevice(t, s).put(t, killedSize)
	for spoiled, wantGets := range map[bool]int64{false: 4, true: 5} { // the index, parts 5 to 7, and a spoiled part
		path := filepath.Join(t.TempDir(), "file")
		d := killHalfway(t, childJob{Server: s, Ref: ref.String(), Path: path})
		if _, err := os.Stat(path); err == nil {
			t.Fatal("half a file is at the destination")
		}
		if spoiled {
			spoil(d.dir, 2*mib)
		}
		Check(d.Download(Context(t), ref, path, nil))
		if !bytes.Equal(Must(os.ReadFile(path)), content(killedSize)) || d.gets.Load() != wantGets {
			t.Errorf("the file is wrong, or the retry fetched %d objects and not %d", d.gets.Load(), wantGets)
		}
		wantEmpty(t, d.dir)
	}
}

func killedDownloadOfALostFile(t *testing.T, s s3test.Server) {
	ref, dir := newDevice(t, s).put(t, killedSize), t.TempDir()
	path := filepath.Join(dir, "file")
	d := killHalfway(t, childJob{Server: s, Ref: ref.String(), Path: path})
	retry := newDevice(t, s, func(c *files.Config) { c.Dir, c.Transport = d.dir, emptiedStore{} })
	wantError(t, retry.Download(Context(t), ref, path, nil), files.ErrMissing)
	wantEmpty(t, dir)
	wantEmpty(t, d.dir)
}

// emptiedStore has lost every object.
type emptiedStore struct{}

func (emptiedStore) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodGet {
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
	}
	return http.DefaultTransport.RoundTrip(r)
}

// interruptedUpload lets the store lose a part that it had accepted before the retry.
func interruptedUpload(t *testing.T, s s3test.Server) {
	d := newDevice(t, s)
	ctx, cancel := context.WithCancel(Context(t))
	defer cancel()
	var folder string
	d.before = func(r *http.Request) error {
		if r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, "/3") {
			folder = strings.Split(r.URL.Path, "/")[2]
			cancel()
		}
		return nil
	}
	_, err := d.Put(ctx, stream(5*mib), nil)
	wantError(t, err, context.Canceled)
	Check(s.Do(http.MethodDelete, "/"+folder+"/1", nil))
	ref := d.put(t, 5*mib)
	if ref.ID() != folder {
		t.Fatal("the retry made another file")
	}
	d.wantFile(t, ref, content(5*mib))
}

func flakyNetwork(t *testing.T, s s3test.Server) {
	d, requests := newDevice(t, s), 0
	d.before = func(*http.Request) error {
		if requests++; requests%5 == 0 {
			return io.EOF
		}
		return nil
	}
	ref := d.put(t, 3e6)
	d.wantFile(t, ref, content(3e6))

	// An EOF from the network must not pass for the end of the file.
	file := Must(d.Open(Context(t), ref))
	d.before = func(*http.Request) error { return io.EOF }
	_, err := io.ReadAll(file)
	wantError(t, err, files.ErrUnavailable)
}

func concurrentCalls(t *testing.T, s s3test.Server) {
	d, path := newDevice(t, s), filepath.Join(t.TempDir(), "file")
	shared := d.put(t, 3e6)
	var calls sync.WaitGroup
	for range 6 {
		calls.Go(func() {
			for _, ref := range []files.Ref{shared, d.put(t, 3e6)} {
				Check(d.Download(Context(t), ref, path, nil))
				if !bytes.Equal(Must(os.ReadFile(path)), content(3e6)) {
					t.Error("the file is wrong")
				}
			}
		})
	}
	calls.Wait()
	wantEmpty(t, d.dir)
}

// twoClients stands for an app and its background worker, which share a folder and may be two processes.
func twoClients(t *testing.T, s s3test.Server) {
	d, path := newDevice(t, s), filepath.Join(t.TempDir(), "file")
	another := func() *device { return newDevice(t, s, func(c *files.Config) { c.Dir = d.dir }) }
	body, writer := io.Pipe()
	go func() {
		Must(writer.Write(content(mib)))
		another()
		Must(writer.Write(content(5 * mib)[mib:]))
		Check(writer.Close())
	}()
	if _, err := d.Put(Context(t), body, nil); err != nil {
		t.Errorf("an upload during the start of another client: %v", err)
	}

	// The second download begins in the middle of the first, and is cancelled before it has written anything.
	ref := d.put(t, 5*mib)
	ctx, cancel := context.WithCancel(Context(t))
	defer cancel()
	began, ended := make(chan struct{}), make(chan error)
	err := d.Download(Context(t), ref, path, func(done, _ int64) {
		if done != 2*mib {
			return
		}
		go func() {
			ended <- another().Download(ctx, ref, path, func(done, _ int64) {
				if done == 0 {
					close(began)
					<-ctx.Done()
				}
			})
		}()
		select {
		case <-began:
		case <-time.After(time.Second): // it waits for its turn
		}
	})
	if got, _ := os.ReadFile(path); err != nil || !bytes.Equal(got, content(5*mib)) {
		t.Errorf("the first download returned %v, and left %d bytes that are not the file", err, len(got))
	}
	cancel()
	wantError(t, <-ended, context.Canceled)
}

// The second download runs from start to end while the first has written half of its file.
func twoFoldersOnePath(t *testing.T, s s3test.Server) {
	first, second, path := newDevice(t, s), newDevice(t, s), filepath.Join(t.TempDir(), "photo")
	const size = 2 * mib
	long, short := first.put(t, size), second.put(t, 100)
	Check(first.Download(Context(t), long, path, func(done, _ int64) {
		if done == size/2 {
			Check(second.Download(Context(t), short, path, nil))
		}
	}))
	if got := Must(os.ReadFile(path)); !bytes.Equal(got, content(size)) {
		t.Errorf("the path has %d bytes, which are not the file that was finished last", len(got))
	}
}

func twoNamesOfOnePath(t *testing.T, s s3test.Server) {
	d, dir, link := newDevice(t, s), t.TempDir(), filepath.Join(t.TempDir(), "link")
	if err := os.Symlink(dir, link); err != nil {
		t.Skip(err)
	}
	const size = 2 * mib
	long, short, path := d.put(t, size), d.put(t, 100), filepath.Join(dir, "photo")
	err := d.Download(Context(t), long, path, func(done, _ int64) {
		if done == size/2 {
			Check(d.Download(Context(t), short, filepath.Join(link, "photo"), nil))
		}
	})
	whole := bytes.Equal(Must(os.ReadFile(path)), content(size))
	if err != nil || !whole {
		t.Errorf("the path should have the file that was finished last: that is %v, and the error is %v", whole, err)
	}
}

func constantMemory(t *testing.T, s s3test.Server) {
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	d, before, peak := newDevice(t, s), live(), int64(0)
	measure := func(_, _ int64) { peak = max(peak, live()-before) }
	Check(d.Download(Context(t), Must(d.Put(Context(t), stream(48*mib), measure)), filepath.Join(t.TempDir(), "file"), measure))
	if t.Logf("the live heap grew by %d bytes", peak); peak > 8*mib {
		t.Fatal("that is more than 8 MiB")
	}
}

// textDuringUpload holds an upload until a text has arrived, and then sends the reference through the channel.
func textDuringUpload(t *testing.T, s s3test.Server) {
	ann := Found(t)
	bob := Join(t, ann.Invite())
	ref := Must(newDevice(t, s).Put(Context(t), stream(3e6), func(done, _ int64) {
		if done == mib {
			ann.Say("a photo is coming")
			bob.Hear(1)
		}
	}))
	ann.Say(ref.String())
	newDevice(t, s).wantFile(t, Must(files.ParseRef(Texts(bob.Hear(2))[1])), content(3e6))
}

func TestClientReachesOnlyAllowedHosts(t *testing.T) {
	start := func(handler http.HandlerFunc) string {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		return server.URL
	}
	other := start(func(_ http.ResponseWriter, r *http.Request) {
		t.Errorf("a host that is not allowed got %s %s", r.Method, r.URL)
	})
	redirect := func(status int) string {
		return start(func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, other, status) })
	}
	signerOf := func(url string) string {
		return start(func(w http.ResponseWriter, _ *http.Request) {
			Check(json.NewEncoder(w).Encode(filesign.Reply{URL: url}))
		})
	}
	allowed := start(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" {
			t.Error("the object store got the user's token")
		}
		http.Redirect(w, r, other, http.StatusTemporaryRedirect)
	})
	found := redirect(http.StatusFound)
	ref := Must(files.ParseRef(files.RefPrefix + strings.Repeat("A", 96)))
	for name, signer := range map[string]string{
		"another port":       signerOf(other),
		"another scheme":     signerOf(strings.Replace(allowed, "http", "https", 1)),
		"the host as a user": signerOf(allowed + "@" + strings.TrimPrefix(other, "http://")),
		"no URL":             signerOf(""),
		"a store's 307":      signerOf(allowed),
		"a store's 302":      signerOf(found),
		"a signer's 308":     redirect(http.StatusPermanentRedirect),
		"a signer's 302":     found,
	} {
		t.Run(name, func(t *testing.T) {
			d := newDevice(t, s3test.Server{Signer: signer}, func(c *files.Config) { c.Allow = []string{allowed, found + "/"} })
			d.wantFailure(t, ref, files.ErrHostNotAllowed)
			_, err := d.Put(Context(t), stream(10), nil)
			wantError(t, err, files.ErrHostNotAllowed)
		})
	}
}

func TestBadReferencesAndConfigs(t *testing.T) {
	zeros := strings.Repeat("A", 95)
	for _, text := range []string{"", zeros + "A", files.RefPrefix + zeros, files.RefPrefix + zeros + "\n", files.RefPrefix + zeros + "AA", files.RefPrefix + strings.Repeat("_", 96)} {
		_, err := files.ParseRef(text)
		wantError(t, err, files.ErrBadRef)
	}
	for i, change := range []func(*files.Config){
		func(c *files.Config) { c.Dir = "" },
		func(c *files.Config) { c.Signer = "127.0.0.1:1" },
		func(c *files.Config) { c.Allow = nil },
		func(c *files.Config) { c.Allow[0] += "/bucket" },
		func(c *files.Config) { c.MaxSize = -1 },
	} {
		config := configFor(s3test.Server{Signer: "http://127.0.0.1:1", Origin: "http://127.0.0.1:2"}, t.TempDir())
		change(&config)
		if _, err := files.New(config); err == nil {
			t.Errorf("bad configuration %d was accepted", i)
		}
	}
}

// BenchmarkTransfer times an upload and a download against SeaweedFS on loopback, and checks the file.
func BenchmarkTransfer(b *testing.B) {
	d := newDevice(b, s3test.Start(b))
	hashOf := func(r io.Reader) []byte {
		hash := sha256.New()
		Must(io.Copy(hash, r))
		return hash.Sum(nil)
	}
	for _, size := range []int64{3e6, 300e6} {
		b.Run(fmt.Sprintf("%dMB", size/1e6), func(b *testing.B) {
			var up, down time.Duration
			path := filepath.Join(b.TempDir(), "file")
			for b.Loop() {
				start := time.Now()
				ref := d.put(b, size)
				uploaded := time.Now()
				Check(d.Download(Context(b), ref, path, nil))
				up, down = up+uploaded.Sub(start), down+time.Since(uploaded)
			}
			file := Must(os.Open(path))
			defer file.Close()
			if !bytes.Equal(hashOf(file), hashOf(stream(size))) {
				b.Fatal("the file is wrong")
			}
			b.ReportMetric(up.Seconds()/float64(b.N), "s/upload")
			b.ReportMetric(down.Seconds()/float64(b.N), "s/download")
		})
	}
}
