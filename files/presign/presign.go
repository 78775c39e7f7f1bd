// Package presign is the operator's side of package files: an HTTP handler that gives an app's users presigned S3 URLs.
// It stores nothing, and sees no file and no key. It contacts the object store only to learn how to sign for it. Apps do not import it.
package presign

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"kestrel.example/skein/internal/format/filesign"
)

// Config configures a signer. Bucket, Credentials and Authorize are required.
type Config struct {
	// Bucket is the bucket's URL as clients reach it, with any prefix, such as "https://s3.example.org/chat/files".
	// The signer must reach it too.
	Bucket string
	// Region defaults to "us-east-1".
	Region      string
	Credentials aws.CredentialsProvider
	// Authorize decides whether the user behind a request may have an access. The client gets status 403 and the error's text.
	Authorize func(*http.Request, Access) error
	// MaxSize is the largest file to accept, in bytes. The default is 1 GiB, and the most is 16 GiB.
	MaxSize int64
	// Origins lists the web apps on other origins that may call the signer, such as "https://chat.example.org".
	Origins []string
}

// Access is what a client asks to do with one object.
type Access struct {
	// File is the file's ID, as files.Ref.ID returns it.
	File string
	// WriteBytes is how many bytes the client will write, or 0 if it reads. Add these up to enforce a quota.
	WriteBytes int64
}

const maxRequest = 4 << 10

var fileID = regexp.MustCompile(`^[0-9a-f]{32}$`)

type handler struct {
	Config
	bucket bucket
	prober *prober
}

// New returns a signer. It answers POST requests on any path.
func New(config Config) (http.Handler, error) {
	bucket, err := parseBucket(config.Bucket, config.Region)
	if err != nil {
		return nil, err
	}
	if config.Credentials == nil || config.Authorize == nil {
		return nil, errors.New("a signer needs Credentials and Authorize")
	}
	if config.MaxSize < 0 || config.MaxSize > filesign.MaxSize {
		return nil, fmt.Errorf("the size limit of files is %d, not from 0 to %d", config.MaxSize, int64(filesign.MaxSize))
	}
	config.MaxSize = cmp.Or(config.MaxSize, filesign.DefaultMaxSize)
	return &handler{config, bucket, newProber(bucket)}, nil
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if origin := r.Header.Get("Origin"); slices.Contains(h.Origins, origin) {
		w.Header().Set("Access-Control-Allow-Origin", origin)
		if r.Method == http.MethodOptions {
			w.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type")
			w.Header().Set("Access-Control-Max-Age", "7200") // or each part of a file would cost another round trip
			w.WriteHeader(http.StatusNoContent)
			return
		}
	}
	if r.Method != http.MethodPost {
		w.Header().Set("Allow", http.MethodPost)
		http.Error(w, "a signer takes only POST", http.StatusMethodNotAllowed)
		return
	}
	var request filesign.Request
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequest)).Decode(&request); err != nil {
		http.Error(w, "the body is not a request for a URL: "+err.Error(), http.StatusBadRequest)
		return
	}
	if status, err := h.check(request); err != nil {
		http.Error(w, err.Error(), status)
		return
	}
	if err := h.Authorize(r, Access{File: request.File, WriteBytes: request.Length}); err != nil {
		http.Error(w, err.Error(), http.StatusForbidden)
		return
	}
	address, err := h.sign(r, request)
	if err != nil {
		slog.Error("cannot presign a URL", "error", err)
		if errors.Is(err, errRefused) {
			http.Error(w, err.Error(), http.StatusFailedDependency)
		} else {
			http.Error(w, "the signer cannot get its credentials, or cannot reach the store", http.StatusServiceUnavailable)
		}
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(filesign.Reply{URL: address}) // a client that has gone can be told nothing
}

func (h *handler) check(request filesign.Request) (status int, err error) {
	longest := filesign.MaxEncrypted(h.MaxSize)
	switch {
	case !fileID.MatchString(request.File) || request.Part < filesign.Index:
		return http.StatusBadRequest, errors.New("the file or the part is malformed")
	case (request.Method == http.MethodGet || request.Method == http.MethodHead) && request.Length == 0:
		return http.StatusOK, nil
	case request.Method != http.MethodPut || request.Length < 1 || request.Length > filesign.PartSize:
		return http.StatusBadRequest, fmt.Errorf("want GET or HEAD with no length, or PUT with a length from 1 to %d", filesign.PartSize)
	case filesign.FileID(request.Secret).String() != request.File:
		return http.StatusForbidden, errors.New("only a file's uploader may write it")
	case request.FileSize > h.MaxSize || request.Part >= filesign.Parts(longest) || request.Part*filesign.PartSize+request.Length > longest:
		return http.StatusRequestEntityTooLarge, fmt.Errorf("the signer's limit is %d bytes", h.MaxSize)
	}
	return http.StatusOK, nil
}

func (h *handler) sign(r *http.Request, request filesign.Request) (string, error) {
	credentials, err := h.Credentials.Retrieve(r.Context())
	if err != nil {
		return "", err
	}
	name := strconv.FormatInt(request.Part, 10)
	if request.Part == filesign.Index {
		name = "index"
	}
	d := unlisted
	if request.Method == http.MethodPut {
		d, err = h.prober.dialect(credentials)
	}
	if err != nil {
		return "", err
	}
	return h.bucket.presign(operation{request.Method, request.File + "/" + name, request.Length}, d, credentials, time.Now()), nil
}
