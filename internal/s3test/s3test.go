// Package s3test runs real S3 servers, SeaweedFS and MinIO, on loopback for tests.
package s3test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"kestrel.example/skein/files/presign"
	. "kestrel.example/skein/internal/nodetest"
)

// The server's credentials, and the token that its signer accepts.
const (
	AccessKey = "test-access-key"
	SecretKey = "test-secret-key"
	Token     = "test-token"
)

var credentials = aws.Credentials{AccessKeyID: AccessKey, SecretAccessKey: SecretKey}

// Server is an S3 server with one bucket, which refuses requests that are not signed.
type Server struct {
	Origin, Bucket string
	// Signer is the URL of a signer for the bucket.
	Signer string
}

// Start runs a server until the test ends. It skips the test if SeaweedFS is not installed.
func Start(t testing.TB) Server {
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("this needs weed, the SeaweedFS server, which .ci/run installs")
	}
	dir := t.TempDir()
	identities := fmt.Sprintf(`{"identities":[{"name":"test","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin","Read","Write","List"]}]}`, AccessKey, SecretKey)
	Check(os.WriteFile(filepath.Join(dir, "s3.json"), []byte(identities), 0o600))
	args := []string{
		"-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=1024", "-volume.max=32", "-volume.minFreeSpace=0", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0",
		"-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
	}
	var s Server
	flags := []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc", "s3.port"}
	ports := leasePorts(t, len(flags))
	for i, flag := range flags {
		args = append(args, fmt.Sprintf("-%s=%d", flag, ports[i]))
		s.Origin = fmt.Sprint("http://127.0.0.1:", ports[i]) // the last is S3's
	}
	s.Bucket = s.Origin + "/chat"
	t.Cleanup(func() {
		for _, port := range ports { // it puts a Unix socket for each gRPC port in /tmp, whatever its flags say
			sockets, _ := filepath.Glob(fmt.Sprintf("/tmp/seaweedfs-*-grpc-%d.sock", port))
			for _, socket := range sockets {
				_ = os.Remove(socket)
			}
		}
	})
	return s.run(t, dir, exec.Command("weed", args...))
}

// StartMinIO is Start with MinIO.
func StartMinIO(t testing.TB) Server {
	if _, err := exec.LookPath("minio"); err != nil {
		t.Skip("this needs minio, which .ci/run installs")
	}
	address := fmt.Sprint("127.0.0.1:", leasePorts(t, 1)[0])
	dir, origin := t.TempDir(), "http://"+address
	server := exec.Command("minio", "server", "--quiet", "--address", address, "--certs-dir", "certs", "data")
	server.Env = []string{"MINIO_ROOT_USER=" + AccessKey, "MINIO_ROOT_PASSWORD=" + SecretKey, "MINIO_BROWSER=off", "MINIO_UPDATE=off", "HOME=" + dir}
	return Server{Origin: origin, Bucket: origin + "/chat"}.run(t, dir, server)
}

// leasePorts returns up to 15 free ports below those that the system gives to outgoing connections, which could take one before the
// server listens on it. The test holds the first port of their block, so that no other test takes the same block.
func leasePorts(t testing.TB, count int) (ports []int) {
	listen := func(port int) (net.Listener, error) { return net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)) }
	for block := 30_000; block < 32_750; block += 16 {
		lease, err := listen(block)
		if err != nil {
			continue
		}
		t.Cleanup(func() { lease.Close() })
		for port := block + 1; port < block+16 && len(ports) < count; port++ {
			if free, err := listen(port); err == nil {
				ports = append(ports, port)
				Check(free.Close())
			}
		}
		if len(ports) == count {
			return ports
		}
	}
	t.Fatal("no ports are free")
	return nil
}

// run starts a server's process, and returns once it has the bucket and a signer.
func (s Server) run(t testing.TB, dir string, server *exec.Cmd) Server {
	var log bytes.Buffer
	server.Dir, server.Stderr = dir, &log
	Check(server.Start())
	t.Cleanup(func() {
		_, _ = server.Process.Kill(), server.Wait()
		if t.Failed() {
			t.Logf("the end of the S3 server's log:\n%s", log.Bytes()[max(0, log.Len()-2000):])
		}
	})
	Eventually(t, "the S3 server", func() bool {
		_ = s.Do(http.MethodPut, "", nil) // makes the bucket, unless it exists
		return s.Do(http.MethodPut, "/ready", []byte("yes")) == nil
	})
	// SeaweedFS accepts one write at once, and then holds the next for 13 s while its master warms up.
	Check(s.Do(http.MethodPut, "/warm", []byte("yes")))
	s.Signer = s.StartSigner(t, 0)
	return s
}

// StartSigner returns the URL of a new signer that has a size limit.
func (s Server) StartSigner(t testing.TB, maxSize int64) string {
	signer := httptest.NewServer(Must(presign.New(presign.Config{
		Bucket: s.Bucket, MaxSize: maxSize,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return credentials, nil }),
		Authorize: func(r *http.Request, _ presign.Access) error {
			if r.Header.Get("Authorization") != "Bearer "+Token {
				return errors.New("wrong token")
			}
			return nil
		},
	})))
	t.Cleanup(signer.Close)
	return signer.URL
}

// Do makes a request as the bucket's owner. The path is that of an object, such as "/ID/index".
func (s Server) Do(method, path string, body []byte) error {
	request := Must(http.NewRequest(method, s.Bucket+path, bytes.NewReader(body)))
	request.Close = true
	hash := fmt.Sprintf("%x", sha256.Sum256(body))
	request.Header.Set("X-Amz-Content-Sha256", hash)
	Check(v4.NewSigner().SignHTTP(context.Background(), credentials, request, hash, "s3", "us-east-1", time.Now()))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("%s %s: %s", method, path, response.Status)
	}
	return nil
}
