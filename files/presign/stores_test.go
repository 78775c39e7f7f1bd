package presign_test

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	neturl "net/url"
	"strings"
	"sync/atomic"
	"testing"

	"kestrel.example/skein/internal/format/filesign"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/s3test"
)

func send(method, url string, body []byte, header http.Header) (status int, reply []byte) {
	request := Must(http.NewRequest(method, url, bytes.NewReader(body)))
	request.Header, request.Close = header, true
	response := Must(http.DefaultClient.Do(request))
	defer response.Body.Close()
	return response.StatusCode, Must(io.ReadAll(response.Body))
}

// ask gets a URL for the first part of the file that has a secret. With a length it is one that writes.
func ask(signer, secret string, length int) (status int, url string) {
	request := filesign.Request{Method: http.MethodGet, File: filesign.FileID([]byte(secret)).String()}
	if length > 0 {
		request.Method, request.Length, request.Secret = http.MethodPut, int64(length), []byte(secret)
	}
	status, body := send(http.MethodPost, signer, Must(json.Marshal(request)), http.Header{"Authorization": {"Bearer " + s3test.Token}})
	var reply filesign.Reply
	if status == http.StatusOK {
		Check(json.Unmarshal(body, &reply))
	}
	return status, reply.URL
}

func write(signer, secret string, body []byte, header http.Header) (status int) {
	_, url := ask(signer, secret, len(body))
	status, _ = send(http.MethodPut, url, body, header)
	return status
}

func read(signer, secret string) (status int, content string) {
	_, url := ask(signer, secret, 0)
	status, body := send(http.MethodGet, url, nil, http.Header{})
	return status, string(body)
}

func TestAURLWritesOnlyItsOwnBodyToItsOwnObject(t *testing.T) {
	for name, start := range map[string]func(testing.TB) s3test.Server{"SeaweedFS": s3test.Start, "MinIO": s3test.StartMinIO} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, victim := start(t), filesign.FileID([]byte("victim")).String()+"/0"
			if status := write(s.Signer, "victim", []byte("another member's file"), http.Header{}); status != http.StatusOK {
				t.Fatalf("a plain write got status %d", status)
			}
			for _, source := range [][]string{{"/chat/" + victim}, {"", "/chat/" + victim}, {"/chat/" + victim, ""}} {
				wrote := write(s.Signer, "copy", []byte("ten bytes."), http.Header{"X-Amz-Copy-Source": source})
				if status, content := read(s.Signer, "copy"); status != http.StatusNotFound {
					t.Errorf("a copy of %q got status %d, and left %q", source, wrote, content)
				}
			}
			var archive bytes.Buffer
			files := tar.NewWriter(&archive)
			Check(files.WriteHeader(&tar.Header{Name: victim, Mode: 0o600, Size: 6}))
			Must(io.WriteString(files, "forged"))
			Check(files.Close())
			for _, extract := range [][]string{{"true"}, {"", "true"}} {
				wrote := write(s.Signer, "archive", archive.Bytes(), http.Header{"X-Amz-Meta-Snowball-Auto-Extract": extract})
				if _, content := read(s.Signer, "victim"); content != "another member's file" {
					t.Errorf("an archive got status %d, and turned another file into %q", wrote, content)
				}
			}

			_, url := ask(s.Signer, "elsewhere", 10)
			if status, _ := send(http.MethodPut, strings.Replace(url, "/chat/", "/", 1), []byte("ten bytes."), http.Header{"X-Forwarded-Prefix": {"/chat"}}); status == http.StatusOK {
				t.Error("a write whose bucket was given as a proxy's prefix went to another bucket")
			}

			s.Bucket += "/env=prod/a+b:c d"
			odd := s.StartSigner(t, 0)
			wrote := write(odd, "odd", []byte("text"), http.Header{})
			if _, content := read(odd, "odd"); content != "text" {
				t.Errorf("under a prefix with punctuation, a write got status %d, and a read %q", wrote, content)
			}
		})
	}
}

func TestNoURLWritesUntilTheStoreHasAnswered(t *testing.T) {
	var answer atomic.Int64
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("X-Amz-Copy-Source") != "" && answer.Load() == http.StatusNotFound {
			w.WriteHeader(http.StatusForbidden) // as Amazon's S3 does
		} else {
			w.WriteHeader(int(answer.Load()))
		}
	}))
	defer store.Close()
	signer := s3test.Server{Bucket: store.URL + "/chat"}.StartSigner(t, 0)
	for _, c := range []struct{ store, signer int }{{502, 503}, {403, 424}, {404, 200}} {
		answer.Store(int64(c.store))
		if status, url := ask(signer, "file", 10); status != c.signer || strings.Contains(url, "copy-source") {
			t.Errorf("beside a store that answers %d, the signer answered %d and %q", c.store, status, url)
		}
		if status, _ := ask(signer, "file", 0); status != http.StatusOK {
			t.Errorf("beside a store that answers %d, a URL that reads got status %d", c.store, status)
		}
	}
}

func TestSeaweedFSTakesWritesBehindAProxyThatNamesItsPrefix(t *testing.T) {
	t.Parallel()
	s := s3test.Start(t)
	store := Must(neturl.Parse(strings.TrimSuffix(s.Bucket, "/chat")))
	proxy := httptest.NewServer(http.StripPrefix("/s3", &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(store)
		r.Out.Host = r.In.Host
		r.Out.Header.Set("X-Forwarded-Prefix", "/s3")
	}}))
	defer proxy.Close()
	s.Bucket = proxy.URL + "/s3/chat"
	signer := s.StartSigner(t, 0)
	wrote := write(signer, "plain", []byte("text"), http.Header{})
	copied := write(signer, "copy", []byte("text"), http.Header{"X-Amz-Copy-Source": {"/chat/" + filesign.FileID([]byte("plain")).String() + "/0"}})
	if _, content := read(signer, "plain"); content != "text" || copied != http.StatusForbidden {
		t.Errorf("a write got status %d, a read %q, and a copy status %d", wrote, content, copied)
	}
}
