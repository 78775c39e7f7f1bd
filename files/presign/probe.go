package presign

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"golang.org/x/sync/singleflight"
)

const (
	// trustProven is how long a dialect is used that the store has proven, since an upgrade may change it.
	// Where none was proven, a proxy may have been answering for a store that was down.
	trustProven, trustUnproven = 15 * time.Minute, time.Minute

	probeTimeout = 15 * time.Second
	// probeObject does not exist, and no file can have its name.
	probeObject = "signer-probe"
)

// errRefused means that the store does not accept the signer's credentials.
var errRefused = errors.New("the store refuses the signer, whose credentials must be able to get, put and list the bucket's objects")

// prober finds out which dialect its store speaks. It only reads, since a store checks the signatures of all methods alike.
type prober struct {
	bucket  bucket
	send    http.RoundTripper
	running singleflight.Group
	latest  atomic.Pointer[finding]
}

type finding struct {
	dialect dialect
	until   time.Time
}

func newProber(b bucket) *prober {
	return &prober{bucket: b, send: &http.Transport{
		Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true,
		// A store's certificate may come from an authority that only the apps know. A probe carries no secret.
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true},
	}}
}

// dialect probes the store, unless it has lately done so. It fails for as long as the store gives no clear answers.
func (p *prober) dialect(keys aws.Credentials) (dialect, error) {
	if latest := p.latest.Load(); latest != nil && time.Now().Before(latest.until) {
		return latest.dialect, nil
	}
	found, err, _ := p.running.Do("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
		defer cancel()
		f, err := p.probe(ctx, keys)
		if err == nil {
			p.latest.Store(&f)
		}
		return f.dialect, err
	})
	return found.(dialect), err
}

func (p *prober) probe(ctx context.Context, keys aws.Credentials) (finding, error) {
	for _, d := range []dialect{unlisted, unprefixed, listed, emptied} {
		address := p.bucket.presign(operation{method: http.MethodGet, object: probeObject}, d, keys, time.Now())
		plain, err := p.accepts(ctx, address, http.Header{})
		if err != nil {
			return finding{}, err
		}
		if !plain && d == unlisted { // every store accepts this one
			return finding{}, errRefused
		}
		withCopy, err := p.accepts(ctx, address, http.Header{http.CanonicalHeaderKey(copySource): {"/" + probeObject}})
		if err != nil || plain && !withCopy {
			return finding{d, time.Now().Add(trustProven)}, err
		}
	}
	slog.Warn("the store accepts headers that were not signed: unless it ignores these, have a proxy in front of the store remove them", "headers", forbidden)
	return finding{unlisted, time.Now().Add(trustUnproven)}, nil
}

// accepts reports whether the store takes a request for the missing object as authentic.
func (p *prober) accepts(ctx context.Context, address string, header http.Header) (bool, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return false, cmp.Or(errors.Unwrap(err), err) // the outer error quotes the signature
	}
	request.Header = header
	response, err := p.send.RoundTrip(request)
	if err != nil {
		return false, fmt.Errorf("the signer cannot reach the store: %w", err)
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusNotFound, http.StatusOK:
		return true, nil
	case http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden:
		return false, nil
	}
	return false, fmt.Errorf("the store has answered the signer with %s", response.Status)
}
